# A restore that does not grow with the job

## Problem

At full size, one destroyed machine stopped the output for 21.5 s, against 3.7 s at a tenth. Half of the machines ran the first keyed stage
0.5 s after the last `Deploy`, and the last one 14.7 s after it. The machine held 13 GB, or 87 MB for each survivor, so the limit was about 2 s.

## What it was not

`python -m benchmarks.state.measure_lost_subtask` writes a subtask of 650 MB with 90 checkpoints to MinIO, and restores it on 34 survivors with S3's latency.
Measured once on 5 shared cores, for one survivor; the median and the maximum:

| Records that rewrite their 7 kB value | Segments | Rows loaded | First epoch | All values |
| --- | --- | --- | --- | --- |
| None | 14; 15 | 0.08; 0.16 s | 0.16; 0.31 s | 0.19; 0.43 s |
| A tenth | 14; 20 | 0.14; 0.28 s | 0.25; 0.35 s | 0.33; 0.65 s |
| All | 30; 59 | 0.17; 0.52 s | 0.26; 0.59 s | 0.39; 0.89 s |

So neither the rows nor the chain explain the wait. Nor do the benchmark's clients for 156 servers: one takes 6 to 9 ms, and a survivor needs
about 15. The table does show that a first epoch waits for most of the download, since a share has fewer blocks than the worker has download threads.
A machine's wait therefore follows all the bytes that its workers receive.

## Cause

We ran the coordinator's planning on the simulator's placement of the largest job, for five lost machines each, and counted the bytes that change their slot.

1. **The first 34 workers of each group took its lost key groups.** Workers are sorted by node, so the same 25 machines received for all groups.
2. **Levelling corrected imbalance that the loss had not caused,** and the balancer moved another quarter. Every such byte is read from the store while the job waits.

| Machines | Lost | Moved, before | After | The most for one machine, before | After |
| --- | --- | --- | --- | --- | --- |
| 147 with 20 slots | 12 to 14 GB | 15.5 to 17.6 GB | The lost bytes | 357 to 491 MB | 136 to 175 MB |
| The same, with speeds that the shares do not yet reflect | 1 to 16 GB | 18 to 37 GB | The lost bytes | 261 to 680 MB | 46 to 194 MB |
| 731 with 4 slots | 1.3 to 4 GB | 9.5 to 11 GB | The lost bytes | 75 to 100 MB | 33 to 77 MB |
| The same, with such speeds | 1.7 to 2.4 GB | 99 to 107 GB | The lost bytes | 646 to 751 MB | 44 to 55 MB |
| The same, with 36 machines lost (one case) | 95 GB | 168 GB | 97 GB | 1,171 MB | 486 MB |

The speeds are normal around 0.95, with a deviation of 0.15, which exaggerates a job whose controller has had time to level it. A tunnel costs 10 ms per MB
and a worker as much again, so 500 to 700 MB fit the 14.7 s on a machine at half speed. That is an inference: the original run was not traced. The coordinator now logs each
recovery's phases and its last worker, so the next run will show it.

## Changes

| Change | Gain alone |
| --- | --- |
| Receivers are chosen by the bytes that their node already receives, and get about 32 MiB at most | With the next two, the last columns above. Not measured alone |
| A worker keeps the load that it had before the loss, plus 3% | The last case but one fell from about 100 to 13 GB while only stateful workers kept theirs, and to 2 GB once all did: moving stateless shares overloaded other nodes |
| Survivors keep all of their key groups, unless a lost one is too large to place | Not measured alone |
| One survivor reads a large segment's header and rows for the others | Requests for one subtask: 1,450 instead of 1,968 if a tenth is rewritten, and 2,228 instead of 4,017 if all is. 823 if nothing is |

The price: a recovery no longer repairs an earlier imbalance. In these placements, which had never been balanced by load, the busiest worker stays at 0.90 instead of falling to 0.80.
Shifts and the controller do that while the job runs.

## Left open

Bundles have four prefixes, for which S3 allows 22,000 reads a second once it has partitioned them. A machine with 4 slots needs 3,300 to 9,000 requests, and one with 20 slots
five times as many. A loss of 5% of the machines needs 100,000 to 270,000, or 5 to 12 s (calculated). No limiter spreads those over time; the client's retries do.
