# The lag of a cold start

A tenth of the largest job lost about 10 s in its first minute, after an initial load of 145 to 160 s. We expected cold pages or writeback.

**Records were no slower** (measured on many machines). In seconds 2 to 20, each keyed stage took within 6% of the CPU time per record that it took after 90 s.
The critical path went through hosts with 1.2 to 2.3 cores of steal time, as it did later. But the first shift came after 5 s or more, and saw a median load of 0.23 to 0.51 where it was about 0.8.

`WorkerCosts` divides decayed sums by a decayed time. Its first interval was the whole initial load, which counted in full, so the loads stayed too low for about `horizon × ln(157 s / horizon)`:
7 s now, and 9 s with the horizon of that time. The planner skips a job without a busy worker. The time now starts with the first record, and the first interval counts for at most 1 s.

`benchmarks.shift_model` at a utilization of 0.75, simulated, as the mean of 8 seeds:

| Start | Highest freshness in the first 10 s | In the next 15 s |
| --- | --- | --- |
| After a load of 157 s, before | 5.8 s | 5.6 s |
| After such a load, now; or without one | 4.75 s | 4.7 s |
| Also estimates after 0.3 s instead of 1 s, or a tenth of the default transfer time | No gain | No gain |

So this explains about 1 s with today's planner. Most of the 10 s had already gone with the planner's other changes: on many machines they brought the lag after 20 s from 7.4 s to 5.6 s, and to 1.8 s in a later run (measured, on hosts whose speeds differed).
This change was not measured there. What remains is that a job starts unbalanced. Not tried: starting from the agents' measured speeds, and keeping the averages through a rollback.
