# Rescales on a store with latency, and small moves

## Problem

Rescales of the 40-operator job took up to 15 s with S3's latency. At 3,000 subtasks, shedding a few key groups cost as
much as any rescale: a reservation on every node, the whole assignment to every worker, and a reply from each.

## Limit

One manifest (0.1 s), starting a worker (0.25 s), the prefetch, one epoch through the pipeline (0.8 s) and the commit
(0.1 s). For 5 s in all, the prefetch has 3.7 s. Four or five reads of 2 MiB at 50 ms each load 170 to 210 MB/s, so 1 to
2 GB needed 5 to 12 s (calculated). The limit on concurrent reads had been chosen for a saturated store
(`store-bandwidth.md`); this one was idle.

## Prefetch

| Option | Judgement |
| --- | --- |
| A larger fixed limit | Brings back the starved checkpoints on a saturated store |
| Switch first, and load values on demand | Moves the wait into the records' path |
| Raise the concurrency while reads take under 0.15 s, with the old share as its floor (chosen) | If reads are fast, so are uploads on the same store. A saturated store gets the old limit |

Measured on 32 cores, one run each: 200 MB were prefetched in 0.7 and 0.9 s, in rescales of 1.9 and 2.2 s. The longest
rescale of `deep-day` took 4.3 s. Smaller segments and more download threads landed at the same time, so the limiter's
own gain was not isolated.

On 60 machines the store's link gave 50 to 190 MB/s, so prefetches of 0.4 to 2.4 GB took 3.8 to 12.5 s and slowed the
commits. Old owners were used only to save requests. They now also send the state whenever that is quick, or faster than
the store's measured rate.

Removing the limit per worker was a mistake. With values of 300 bytes, copies then stalled the pipeline, and freshness
reached 5.5 s. A copy of 130 MB between stores of 400,000 keys took 1.06 s of the sender's compute thread and 1.15 s of the
receiver's, so 60 MB/s needed half of each. Without the receiver's scan for each part, and with a cheaper scan, it takes
0.87 and 0.77 s (CPU time on a busy machine). Copies are now paced to the time that records leave, and slow nodes send none.

## Small moves

`python -m benchmarks.wide_transitions`: a real coordinator, with 750 model agents that answer at once. CPU time on a busy
8-core machine, one run.

| Shedding half of one node | Before | After |
| --- | --- | --- |
| Nodes asked for a reservation | 750 | 56 |
| Bytes sent | About 40 MB, as for the job's start | 0.43 MB |
| Wait between batches of nodes | At least 1.05 s (calculated) | None |
| Coordinator CPU | Not measured | 0.32 s |

The old owners stop receiving the moved key groups about 0.6 s after the request, plus the copy (calculated). The commit
follows one pass through the pipeline later. Every sender must still learn the change, since it routes by it; only the
wait for its reply was removed. Real workers were not measured at this width.
