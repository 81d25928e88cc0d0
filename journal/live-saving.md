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
