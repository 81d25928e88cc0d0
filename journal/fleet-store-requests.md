# The store requests of a fleet

## Problem

Requests should cost under 15% of the nodes. At the manual's prices that is 1.58 PUTs per node and second, or 25 a second for 16 nodes. MinIO counted
394 PUTs and LISTs a second in a night of 4,000 jobs, but up to 200 of those were the LISTs with which `bench` follows 16 shards.

The design's floor is one state bundle and one output bundle per node and second, and one entry per shard and second. Real runs were above it:

- A crowded node's tick takes up to 0.9 s, and a write waited only 0.25 s, or 0.6 s after a long epoch.
- Each of those bundles led to an entry in every shard, up to ten a second, and to two heads a second.
- Overloaded coordinators start checkpoints at any time, and the agent then took each for a tick of its own. 4,000 jobs with stub workers on two cores wrote 15 bundles per node and second.

## Changes

- On a node with 16 jobs, a scheduled checkpoint waits until 0.8 s after its start, unless the tick is complete. Such bundles are at least 0.25 s apart.
- An entry waits while another long epoch of the shard is open. The delay ends once a waiting job is *lagging*, which for a small job is 1 s after its epoch
  began. Rescales, recoveries and changes of a job never wait.
- A shard's head is written less often the more jobs it has, down to every 3 s. That is also how often its small jobs commit. A loss of the entries after the head goes undetected.

The slowest job of a tick commits no later than before, so the highest freshness should not change.

One node of two cores, which also ran the control plane, with 4 medium and 200 small jobs in one shard (measured, two alternating runs each; the changes were not measured apart):

| | PUTs a second | Freshness: p99; maximum |
| --- | --- | --- |
| Before | 5.7; 7.9 | 3.48, 3.57 s; 3.9, 4.7 s |
| After | 4.7; 4.6 | 3.48, 3.56 s; 3.8, 4.1 s |
| The floor, with the controller's one write a second | 4.3 | |

800 jobs on about four pinned nodes of a 32-core machine made 35 and 37 PUTs a second before, and 16 after (measured; two further runs timed out on a noisy host, and one
that was saturated made 66). 4,000 jobs on many machines then made 58 a second at night and 180 at the peak, about 135 on average, which is **91%** of the cost of their 14.0 nodes.
Their nodes were saturated, and the store's host lost half of its cores to steal time.

## One bundle per node and second

| Change | Effect (measured, one run each) |
| --- | --- |
| A node with 16 jobs stores up to 4 KiB of output per job in the log entry, which the format already allowed | Output bundles on a busy node: 2.1 a second, then none. Entries grow from 25 to 51 kB/s for 113 jobs, and history objects threefold |
| An epoch that left the [queue](epoch-queue.md) too late for its tick's bundle joins the next tick's | State bundles on that node: 2.2 a second, then 1.15. The highest freshness rose from 4.0 to 4.3 s |
| A shard takes 500 jobs instead of 250 | Half as many entries and heads (calculated). The run of 4,000 jobs already had 500 in each coordinator process |

499 jobs on five nodes, without moves, then wrote 5.1 state bundles, 1.1 entries, 0.3 heads, 1.1 controller records and 0.4 other objects a second (measured). Over the whole of `1000-jobs`, with its submissions,
faults and moves, the PUTs fell from 10,900, 10,400 and 11,700 to 8,900, 9,200 and 8,800.

## The least that this design allows

A small job's freshness is its period, plus the wait for its node's bundle, plus the wait for its shard's entry, plus two writes. With a period of 3 s and a target of 5 s, the bundle and the entry
must each come once a second, in step. For 4,000 jobs on 15.4 nodes (calculated):

| | PUTs a second | Of the nodes' cost |
| --- | --- | --- |
| State bundles | 15.4 | 9.5% |
| Entries of 8 shards | 8 | 4.9% |
| Heads | 2.7 | 1.7% |
| The controller, folds and the collector | 2 | 1.2% |
| **The floor** | **28** | **17%** |
| The target | 24.3 | 15% |

Large jobs add their own uploads, and nodes with mostly medium jobs an output bundle. Each move adds a few writes, and a day in 20 minutes has 72 times the moves per second of a real one.
I expect 35 to 45 a second for that day, or 22 to 28%. That is not measured. These steps would reach the target:

| Step | Saves, a second | Why it was not taken |
| --- | --- | --- |
| 1,000 jobs in a shard | 5.3, which gives 14% | One coordinator process would take 0.5 s for each tick, of a small job's 0.8 s of slack, and a takeover twice as long |
| One phase for all jobs of a shard, and an entry every 3 s | 5.3 | Medium and large jobs would be 4 s behind instead of 2, and have no time left for a sink or a failover |
| Four nodes share a bundle | 11.5 | One slow node would delay the jobs of four, and slow nodes are the main cause of lateness |
| Ticks 1.5 s apart | 7.8, which gives 12.5% | A node's tick would last 1.2 s instead of 0.8, and take half of a small job's slack. Medium jobs would still write every second |
| A head every 30 s, and a quarter of the controller's periodic writes | 3.2, which gives 15.3% | It does not reach the target, and the loss of a log's last 30 s would go undetected |

800 jobs on three nodes and two shards, for 110 s without moves, wrote 3.1 state bundles, 1.9 entries and 1.0 controller records a second, and no output bundle (measured). So a steady fleet is at the floor.
The table counts only PUTs. The collector's listings, and the GET that verifies each entry's term, add the price of 2.6 PUTs a second, which makes 19%.

Bundles and entries alone are 14.4%, so no trimming of the rest reaches the target on nodes of 4 cores. On nodes of 8 cores, the same fleet's floor is 12.5%, or 14% with all requests (calculated).

## The fold of a large shard

With one entry a second, 500 jobs and inline output, a history object can have 30,000 commits and 200 MB. The coordinator regrouped them all at the hundredth entry, and then concatenated the blocks while it held the GIL.
A small job has 0.8 s of slack. For such an object (measured on synthetic entries, twice each):

| | Pause of the event loop |
| --- | --- |
| Before | 0.22 s to regroup, and 0.20 s to concatenate |
| Regrouped with each entry; `bytes.join`, which releases the GIL | 2 ms for each entry, and 0.08 s |
