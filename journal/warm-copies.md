# Loans that do not wait for a slow lender

Figures are measured, in one run each, unless they are marked.

## The problem

[At the full size](critical-path.md#the-full-size), transfers and reads of lent values were 29% of the critical path. Slow VMs sent 40 to 105 MB/s to their borrowers,
which is all that their tunnel can, and healthy borrowers waited up to 3.6 s for half a megabyte. A loan arrived 55 ms after the lender's checkpoint at the median, and 0.6 s at p99.
The borrower did nothing meanwhile.

Four tenths of the full size, on 72 VMs of 6 cores with the same state for each, then changed its settings every 30 s. Its input was 600,000 events/s, and later 780,000.
By mistake it was sized for the higher rate, so 27% of its workers had two forward groups. Its output was not checked.

| Settings | Events/s at the lower input; at the higher |
| --- | --- |
| No shifts, a window of 28 epochs | 561,000 and 554,000; **725,000** |
| Shifts from a load of 0.93, the same window | 597,000; 646,000 |
| The default shifts, the same window | 513,000; 601,000 |
| The defaults, with a window of 15 | 614,000 at the higher |

**Shifts made this job slower.** A worker reads 30 MB/s of values on average, and keys repeat only every 17 s or more. So a node with 20 workers that sheds a quarter of its load
must send 100 MB/s, just when its host has taken half of its cores. Without shifts, one VM bounded the rate for all 300 s.

## The options

A throwaway model replays each worker's pauses from those two runs, or the speeds of a tenth on noisy hosts, or `node-speeds.csv`. It has a link of 70 MB/s for each node.
It is not calibrated, and it overstates the collapse in the first row, where the real planner has a guard. Figures are simulated shares of the mean capacity.

| Rules | Full size | Four tenths | A tenth | `noisy-peak` |
| --- | --- | --- | --- | --- |
| Unlimited reads from the lender | 0.12 | 0.14 | 0.68 | 0.79 |
| No shifts | 0.54 | 0.66 | 0.33 | 0.60 |
| A limit of 30 MB/s for each lender's node | 0.63 | 0.71 | 0.46 | 0.78 |
| No reads from the lender | 0.72 | 0.83 | 0.73 | 0.78 |
| Also: a borrower starts its own keys of one epoch early | 0.77 | 0.84 | 0.74 | 0.80 |
| A fifth of the reads; early up to the next checkpoint; a window of 15 | 0.75 | 0.84 | 0.71 | 0.79 |
| **The same with a window of 20** | **0.82** | **0.87** | **0.75** | **0.81** |
| With 28 | 0.86 | 0.86 | 0.76 | 0.81 |

A window of 28 for every wide job would delay a switch by 1 s more when a node is really saturated. So the window only keeps its 20 epochs where shared cores lengthen them.

Three other designs lost before they were built:

| Design | Result |
| --- | --- |
| Each group on about 15 nodes, so that a slow VM delays few stages | The replayed tail of a stage falls from 0.20 to 0.13 s. Disks allow only about 30 nodes, which gives 0.16 s, and a restore would be up to eight times as slow |
| Work stealing: a slow worker sends records with their values to idle peers, and applies the results | Simulated without loans: 0.83 on `node-speeds.csv`, but 0.35 on the tenth. Narrow groups have no idle peer, and large values cost more than their function. |
| Another order of tasks in workers with two groups: by arrival, or shallow stages first | Simulated: within 0.02 of the oldest epoch first. The slowest VM decides |

## The design

**A borrower works while it waits.** Its own key groups do not depend on the loan, so it processes their records up to the next checkpoint, and keeps the output. Once the loan arrives, only the
borrowed records remain. This needs no change to the store: the undo log and the segments know only checkpoints, not the order of the epochs between them.
An operator with timers starts one epoch early, and one with an in-band watermark none.

**A lender serves a bounded rate,** which the planner predicts from the bytes that a group reads and then measures. For the rest of a loan, the borrowers download the values from the
checkpoint store first. That spreads the bytes over all store hosts and all borrowers, and needs nothing from the slow node.

A copy is a file beside the table, with an index by each row's identity and checksum. So it needs no updates, no undo entries and no place in a rescale, and it survives any rollback:
a value that has changed is a miss, which the lender serves. Loading the copy into the table, as a prefetch does, would have saved the second write of each value that is read.
It would also have shared the table's tasks with restores, prefetches and loans in flight.

Copies are made on demand, not kept current. For values that change by patches they stay useful. If each record rewrites its whole value, a copy is outdated once its keys have repeated,
so the planner trusts one for 120 s.

## What it gains

The first 55 s of `noisy-peak`, on 39 nodes, alternating on a 32-core machine. Its values are too small for a copy, and the new runs had a window of 28.

| | Seconds behind |
| --- | --- |
| Before | 10.1, 8.1, 12.0 |
| Borrowers work while they wait | 9.0, 6.7, 10.3 |

A quarter of the full size, with the default policy: 900 workers and 504 GB on 45 VMs, at 375,000 events/s. Its hosts were the noisiest so far, and took 0.5 to 0.8 cores on average.
The output of all 80,724,041 events was right. Seconds until 50%, 90% and all of the machines had finished, under a backlog and during migrations:

| Phase | From 55 to 85 s | From 180 to 210 s |
| --- | --- | --- |
| Read and parse | 0.23 / 0.29 / 0.38 | 0.23 / 0.29 / 0.49 |
| `deduplicate` | 0.69 / 0.87 / 1.10 | 0.75 / 0.86 / 1.06 |
| `sessions` | 1.44 / 1.57 / 1.80 | 1.34 / 1.47 / 1.69 |
| `enrich` | 2.08 / 2.16 / 2.29 | 1.95 / 1.99 / 2.14 |
| Uploaded, all branches | 5.07 / 5.34 / 5.41 | 5.03 / 5.19 / 5.26 |
| **Committed**; the sum of the median tasks | **5.54**; 1.79 | **5.43**; 1.63 |
| Sum of the long tails | 1.12 | 1.66 |
| Workers' time in functions; in the engine; waiting | 77%; 6%; 17% | 73%; 5%; 21% |
| Transfers and lent values, of the critical path | **0.6%** | **5.3%** |
| **Events/s**; the limit of fully busy workers | **448,000**; 541,000 | **441,000**; 560,000 |

That is 0.83 and 0.79 of the limit, against 0.53 at the full size and 0.60 to 0.71 at four tenths with the default shifts. The run does not separate the three changes.
No machine was last in over 15% of the stages. Borrowers downloaded about 400 MB/s in all.

**The job still stayed 20 to 29 s behind,** since it lost 27 s in its first 30 s, and the policy then moved it five times in a row:

- The policy ordered a scale-up at 3 s, on a full cluster. During its switch one VM lost 5 of its 6 cores, and the attempt failed. No commit came for 16 s.
- The first shifts ordered 4.9 GB of copies at once, and one node received 150 MB/s. A node now has one download at a time.
- During the last move, two nodes received up to 245 MB/s of prefetched state while they ran subtasks, and the job fell to 232,000 events/s for 16 s.

A tenth with real CPU cost, the default policy and a stated utilization of 0.65, on 91 to 97 VMs of 4 cores. The hosts were fairly quiet: they took 0.11 cores on average, and up to 1.5.
**It was always within 5 s, with a p99 of 3.7 s, through two migrations and a scale-up's loans, until a VM was destroyed at 126 s.** The output of all 25,485,074 events was right.

| Phase | From 30 to 125 s | From 145 to 168 s, under a backlog |
| --- | --- | --- |
| Read and parse | 0.15 / 0.20 / 0.28 | 0.24 / 0.30 / 0.37 |
| `deduplicate` | 0.39 / 0.43 / 0.52 | 0.52 / 0.62 / 0.78 |
| `sessions` | 0.62 / 0.66 / 0.78 | 0.91 / 0.95 / 1.06 |
| `enrich` | 0.88 / 0.91 / 0.97 | 1.18 / 1.20 / 1.31 |
| A branch's first keyed stage | 1.10 / 1.14 / 1.18 | 1.61 / 2.02 / 2.23 |
| Its fourth | 1.68 / 1.70 / 1.73 | 2.79 / 2.82 / 2.85 |
| Uploaded, all branches | 1.46 / 1.79 / 1.92 | 2.10 / 2.74 / 2.89 |
| **Committed**; the sum of the median tasks | **2.03**; 0.63 | **3.00**; 0.89 |
| Sum of the long tails | 0.52 | 0.77 |
| Workers' time in functions; in the engine; waiting | 63%; 7%; 30% | 72%; 6%; 22% |
| Events/s; the limit of fully busy workers | 149,000; 213,000 | 163,000; 209,000 |

No machine was last in over 5% of the stages before the loss. With 4 workers to a node the serving limit rarely applied: borrowers downloaded only 400 MB in the 65 s after the scale-up began.

## What stands in the way

1. **A loss during a scale-up.** The destroyed VM stopped commits for 8.8 s, and the job was still 14 s behind 45 s later. The 22 added subtasks owned nothing yet, so the rollback ended their loans,
   and two of their nodes received 135 to 228 MB/s just then. They were still filling after 66 s, since a busy worker's download falls to 13 MB/s, and the largest have 2 GB.
2. **The path at the full size.** Eight stages of 0.14 to 0.2 s, each with a tail of 0.15 to 0.2 s, are twice the target of 1.6 s before any queue. Shorter epochs cost more CPU on the VMs that pause.
3. The full size has not run with these changes, and neither has a day.
