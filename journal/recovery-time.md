# Time over the target after a lost node

## Problem

With detection at 1 s and the load levelled over the survivors, `deep-faults` was still 26.6 s over its target, against a
limit of 15 s. Output resumed after 3.6 to 4.1 s, but its lag went on growing for another 5 s.

## Limits

Measured on 32 cores with S3's latency, from the coordinator's log of five recoveries.

| Term | Limit | Measured |
| --- | --- | --- |
| Work that is rolled back | The pipeline's 0.5 s, two writes of 0.1 s, and 0 to 1 checkpoint interval | 1.0 to 1.9 s |
| Detection | 0 for a closed connection; 0.85 s for silence | 0 and 1.0 s |
| Committing the attempt and asking the agents | One write and one read: 0.1 s | 0.13 to 0.23 s |
| First checkpoint | The lost bytes at the store's bandwidth: about 1.3 s for 565 MB | 1.3 to 2.3 s |
| Catching up | 28% of the arrival rate at a utilization of 0.78 | 26 to 34%, once it had started |

The bandwidth is inferred from one recovery, which loaded about 1 GB in 2.4 s: levelling also moves key groups between
survivors. Overlapping the attempt's commit with the start of its workers would save 0.1 s, and was not built.

## Causes

The phases explained the gap but not the growth, so every epoch's limit, records and work were traced.

1. **Download waits counted as work per record.** On a loaded 8-core machine, three epochs that waited 1.4 to 3 s for
   state lowered the record limit from 1,270 to 125. It then recovered by a few percent per epoch. The waits are now left
   out.
2. **Source workers with unequal shares had equal record limits.** Levelling gave two of them 406 and 106 key groups. The
   small one caught up at once and the large one fell further behind, while epochs were 30% full. Limits now follow the shares.

| Version | Faults | Seconds over the target | Largest lag |
| --- | --- | --- | --- |
| Neither change | A wipe, a pause | 12.5, 14.1 | 9.5, 7.9 s |
| The first, and compaction off the commit path | A wipe | 8.2 | 7.4 s |
| Both | A wipe, a pause | 0, 1.6 | 4.8, 6.1 s |

The last two rows are shortened runs with one fault each.
The last wipe came just after a commit and so rolled back 0.9 s less, which explains part of its gain. In
its trace the backlog shrank from the first epoch on, with shares as unequal as before.

The first guess was that on-demand reads of state were slow. They ended within 2.5 s.
