# The live saving

## Problem

The saving compared node time with the day's peak node count. Restarting `up` showed 50%, because the old node's record overlapped
the new one's. Any incident raised the peak, and so the saving: 60 slots with one hour at 300 gave 77% (calculated).

## Options

| Baseline for a job | Outcome |
| --- | --- |
| Its most reserved slots | Includes the slots that drained a backlog |
| Its highest load without backlog | Still includes an hour in which a slow database multiplied the cost per record |
| Peak arrival rate times the median reserved slots per record | Chosen. It needs only the stored timeline, so it survives a failover |

The median is over points above half of the peak rate, since minimum reservations inflate the ratio at night. On synthetic timelines
(`tests/cluster/controller/test_timeline.py`), a day between 20% and 100% gives 40%, the incident above gives -17%, and 12 hours of
downtime give 0%.

Summing each job's own peak is what separate static allocations cost. It is above the fleet's peak when jobs peak at different times.
A rise in cost that lasts for most of the busy hours does count as the usual cost.

## A denominator that the autoscaler cannot move

Reserved slots per record still included held capacity and the chosen headroom, so a hold raised the saving. Deleting a job
removed its allocation from the whole day. The baseline is now the measured load at the stated utilization or 0.75, summed at each
time over the jobs that ran then. A deleted job leaves its allocation and its running times in the fleet's record.

The peak is the highest median of a sliding window, so a level counts once it has lasted for half the window. Ten minutes, as in
reports, would put a 20-minute day at 60% of its peak, so a young job uses a fraction of its life. From four recordings of `benchmarks/fleet`:

| Peak load | Slots |
| --- | --- |
| The benchmark's own, from sleeps and all CPU time of the nodes | 16.4 to 17.2 |
| A twelfth of the job's life | 14.8 to 15.5 |
| A twentieth (kept) | 15.7 to 16.3 |

The rest is the CPU time of agents and I/O threads, which is no operator's load. Adding it would show a saving for a constant job.
