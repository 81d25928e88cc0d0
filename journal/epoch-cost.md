# The fixed cost of an epoch, and the highest utilization

## Question for quiet machines

Written before any was started. On a shared machine, waits for a core hide both figures.

1. With two slots confined to two cores, what keeps a backlogged worker from its core?
2. What does an epoch cost each worker, its agent and the coordinator, and which parts of freshness follow from its length?

Figures are measured with `benchmarks.epoch_trace` (last in b092c104) on two 8-core virtual machines, in single runs unless several are given. The
*chain* is one branch of the 40-operator graph: 8 stages with real CPU work, on 3 nodes of 2 pinned cores, with S3's latency.

## Where a backlogged worker's core goes

| Fraction of the core, epochs of 0.09 s | Faster host | Slower host |
| --- | --- | --- |
| Compute thread (**s**) | 0.98 | 0.95 to 0.97 |
| Within that, everything but the operators' stated cost | 0.06 | 0.11 |
| Waiting for the core: the I/O thread, and half of the agent | 0.018 | 0.03 to 0.04 |
| Waiting for input | 0.003 | 0.002 to 0.015 |

So s was already within 2 to 5% of its limit, and the assumed 0.92 was too low. The busiest worker had 1.19 times the mean load, which
cost far more.

## The fixed cost

With 120 workers and about 100 records per task, a keyed task took 1.9 ms and 1.6 ms more at a checkpoint, a map with its shuffle 0.9 ms,
and a source 1.0 ms. The I/O thread added 1.0 ms per worker and epoch, and the agent 0.2 ms. With the time between tasks, that is
**3.6 to 3.9 ms per worker and epoch**, not the assumed 2.

A keyed task makes a few hundred Python and NumPy calls, so with warm caches its limit is about 0.3 ms (calculated). The profile is flat:
no line has over 8%. Each call takes several times its warm cost, probably because its code is fetched again in each epoch. The only
large factor is therefore the number of tasks.

| Tried | Gain |
| --- | --- |
| Few or large values are read with one copy instead of three, and without a loop over files | In a microbenchmark, 55% for 100 values and 15 to 30% for values of 1.5 to 7 KB |
| That, with array constants in the key hash, in whole runs (two of each, alternating) | None measurable: 1.90 and 1.91 ms per keyed task, against 1.88 and 1.98 |

A coordinator of 3,000 stub workers at 10 epochs/s used 0.39 cores with 66 nodes, and 0.94 with 626 (`experiments.wide_coordinator`).
Epochs therefore last at least 0.22 ms per node.

## What each change to the pacing gains

All on the chain, at a utilization of 0.85 to 0.92.

| Change | Gain | Price | Decision |
| --- | --- | --- | --- |
| Less than an epoch of unread input starts no early epoch | Alone, one of two runs still stayed in the backlog mode | | Kept |
| With that, an epoch holds at most 1.1 lengths of work instead of 1.5, and early ones are 0.75 lengths apart instead of 0.5 | 0.6 to 0.7 s from a cut to its last stage, instead of 0.9 to 1.0 s. 10.2 epochs/s instead of 12.2 | | Kept |
| Epochs of 0.05 s | 0.2 to 0.25 s | 10 to 15% of the throughput. A backlog of 4 s never drained | Rejected, also for a catch-up alone, where capacity matters most |
| A checkpoint every 0.25 s, always | Median freshness 1.59 s instead of 1.95 s. After a backlog of 4 s, 0.7 s over the target instead of 2.1 s | 3.3 times the commits, and 2% of the busiest core | Rejected |
| The same, only while it decides whether output is late | 1.0 and 1.2 s over the target | 10 more commits in all | Kept |
| Epochs of 0.2 s under a backlog that hardly drains | 19,400 records/s instead of 18,400 (two runs each) | 2 s in flight instead of 1 s, which a switch waits for | Kept |

The first two rows were found by accident. The job had two stable modes. In one, a worker that was 10% idle still had 12 epochs in flight,
because a small measuring epoch left a backlog, early epochs read it in a burst, and the queue that they caused lowered the limit again.
`experiments/deep_pacing.py` did not reproduce this.

Wide jobs had epochs of 0.2 s, and now have 0.1 s like the others. That halves their latency for about 2% of each core (calculated from
the fixed cost above).

Fewer epochs in flight were not pursued. While the busiest worker is never idle, a record waits equally long in the source and in a queue.

## A lost node at a utilization of 0.9

`deep-faults-busy` allows 8 s over the target and 2,650 node seconds.

| Version and machine | Seconds over the target | Node seconds |
| --- | --- | --- |
| `af9fc87`, 32 cores, pinned | 10.5; 71.5; 47.2 | 2,297; 2,287; 2,511 |
| `a3ebb7f`, 8 cores, with operators that wait instead of computing | 2.5; 16.0; 5.5 | 2,404; 2,447; 2,441 |

In the first row, the third run waited 295 s for the host's CPUs. In the second run, a loss left 6 nodes at 0.97 until others had started,
which no pacing can repair. The first was just over the target for 28 s, apparently with the regular interval.

Three changes lie between the rows, and were not measured alone. A job on so few nodes holds a spare. The checkpoint interval follows the
median cost of a checkpoint and the latest commit's lag, since one compaction or switch could restore the regular interval for many seconds.
Long epochs begin only 10 s after the last move, and end once the backlog would be gone in 30 s.

What remains is the restore. An attempt's first epoch took 0.6 to 4.4 s, and at the measured catch-up of 0.2 s per second each second costs five.
