# External limits, skew and window bursts

All of these passed in simulation first and then failed on real processes.

## An external limit is found by throughput, not busy time

The first detector compared the cost per record before and after a scale-up, and required the group to stay
70% busy. In a model, every subtask waits equally for the external system, so that works.

In a measured `slow-sink`, the sink's busiest subtask was 98% busy and the mean 21%: one subtask waited for
its share of the limit, admission slowed the whole job to its pace, and the others never waited. The limit
was not found, and the sink grew to 18 subtasks on all 20 nodes. A PostgreSQL table lock behaved alike.

The detector now compares throughput, while the group has the busiest subtask of a backlogged job. Busy time
is used only when there is no backlog, since throughput then equals demand.

| `slow-sink` | Sink subtasks from 85 to 108 s | Saving |
| --- | --- | --- |
| By busy time, measured (an engine bug also aborted its scale-downs) | 16 to 18 | -1.07 |
| By throughput, measured | 3 | -0.07 |
| No detector, simulated | | -0.61 |
| By throughput, simulated | 3 | -0.07 |

That version then reported a limit that did not exist. In a `ramp` on an oversubscribed machine, a scale-up
from 10 to 13 subtasks gained nothing for a few seconds and was undone (maximum freshness 13 s). A first
finding now needs a saturated subtask, or a scale-up by 80% or more.

## One comparison instead of three

Fixes had added a comparison with the previous size, one with a baseline and one by busy time. A measured `two-peaks` still
undid a needed scale-up, and the first comparison blocked every rescale of a lagging job for up to 8 s. The metrics of a real
scale-up show the trap: downstream operators are nearly idle for its first 2 to 3 s, and the verdict came after 2.5 s.

There is now one baseline, and a second quantity tells a limit from a dip. When admission or an overloaded machine holds
the rate down, the busiest subtask becomes less busy, so its capacity (rate / busy fraction) still rises with the scale-up.
At a limit neither rises.

| Version | Result |
| --- | --- |
| The rate gains at most 0.25 for 5 s | Measured behind a PostgreSQL lock, the rate varied from 57 to 100 rows/s and kept restarting the 5 s. The sink reached 11 subtasks. |
| Either gain is at most 0.25, and both are under 0.5 | Found the limit, then lost it: after the scale-down the sink read 21 rows/s while it published its queue. |
| A scale-down ends a limit only after 5 s of lower rate with a saturated subtask (kept) | The slow-database test on two busy cores takes 45 s in both runs, against 55 to 133 s in nine runs of the earlier versions. |

Simulated on random graphs:

- One of 20 limited sinks grew to all 200 nodes. One key group dominated its subtask, so the group never counted as a
  bottleneck. A saturated group now always counts, and 25 of 25 limits are found.
- No backlog, change of traffic or step in cost was taken for a limit.
- A cost that rises 2.5- to 4-fold within 20 s still is, in 3 of 25 cost changes. Each verdict was reversed within seconds
  of the scale-down. Requiring a scale-up by half removed one such case and delayed two. We kept it because the measured
  noise is larger than the whole gain of a small scale-up.

## A lock makes every subtask less busy

The test with a locked PostgreSQL table failed in 2 of 4 runs. In a recording the rate stayed at 100 rows/s, but the busiest
subtask fell from 0.88 at 3 subtasks to 0.55 at 8, since they take turns. Its capacity seemed to rise from 106 to 190, and the suspicion was dropped.

| Version | Runs that passed, on a busy 8-core machine | Of those, the limit was confirmed and the scale-up undone |
| --- | --- | --- |
| No gain by the busiest or by the mean subtask; the bottleneck's gauge is smoothed | 6 of 6 | 1 of the 2 that were inspected |
| A suspected group stays the bottleneck however idle it is | 4 of 4 | 2 |
| Only a higher rate refutes a suspicion (kept) | 6 of 6 | 6, after 39 to 65 s |

## A job can fall behind with no saturated subtask

Busy time leaves out the wait for a core. On an oversubscribed machine, `day` twice fell behind in the evening
while its one CPU-bound subtask showed utilization 0.73 to 0.82 (p99 freshness 3.4 and 5.3 s). A job that reads
less than arrives, with no saturated subtask, now gives another subtask to each group near the target.

## Skew is accepted after three rebalances, not one

When a rebalance does not help, the group is sized for its busiest subtask. Real key-group loads are 20 s
averages, so the first rebalance after a new hot key sees only a part of it. In a measured `hot-key`, the
policy went from 11 to 15 subtasks and stayed there (saving -0.22). With three attempts it stayed at 11
(saving 0). That has a price: the later backlog drained more slowly, and freshness was within the target for
66% of the run instead of 77%.

Skew that was accepted at the peak was also applied at night, where each subtask has more partitions and the
skew is gone. Scaling it with the parallelism raised the saving of a simulated job with 43 subtasks on 64
uneven partitions from 0.261 to 0.309 (ideal 0.377, which ignores skew).

## A window's burst sets a minimum parallelism

Sizing from the mean over whole windows gives a sink one subtask when a firing is 5 s of work. Simulated,
`windows` then has a maximum freshness of 5.0 s and saves 0.362; sized for the burst, 3.0 s and 0.326.

The first measured run allowed a burst of 2 s per subtask and was fresh for only 69% of the time. A burst of
over about 1 s stops the admission of epochs, so every stage lost capacity in each window. The catch-up
afterwards looked like a burst of the window operators themselves, and one went from 5 to 16 subtasks.
The allowance is now 1.35 s, and a window's own burst is counted only in intervals in which it fires.
