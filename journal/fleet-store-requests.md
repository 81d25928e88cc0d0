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

## The target is out of this design's reach

16 nodes and 16 shards need at least 32 + 16 + 5 + 2 = 55 PUTs a second, or 33% (calculated). Two bundles alone are 19%. All of these would be needed:

| Step | Saves, a second | Why it was not taken |
| --- | --- | --- |
| State and output in one bundle | 16 | The loss or expiry of an output object would then stop a job, and retained output would pin state |
| One phase for all jobs of a shard, and an entry every 3 s | 11 | Medium and large jobs would be 4 s behind instead of 2, and have no time left for a sink or a failover |
| 1,000 jobs in a shard | 8 | One coordinator process would need 0.65 cores for it, and a takeover four times as long |
