# The utilization follows from the cost of a lost node

## Problem

The policy sized every established job for 0.9, scaled it up at 0.94 and planned catch-ups at 0.95. Real workers
saturate at 0.95 to 0.98, and a job at that limit never catches up. Figures are simulated.

## Design

A loss puts a job L + 2f behind, for an outage L and a steady freshness f. If that is E over the target, it stays over for
E × s / (s − u), at utilization u and saturation s. With r losses a day and a quarter of the budget of 86 s:

    u = s − max(0.03, s × E × r / 21.6 s)

It is at least 0.75, and at most 0.05 below the backend's known saturation, for noise. The job measures f, and L and s
as medians of its last three stalls within three days. One store outage therefore changes nothing, and a low s cannot last
for ever at a utilization that would never measure it again. r assumes that a node is lost once a year, which is once a day at the size of the largest job.

| Peak lag after a loss | 10 nodes | 300 nodes |
| --- | --- | --- |
| 6 s | 0.90 | 0.91 |
| 7 s | 0.90 | 0.88 |
| 9 s | 0.90 | 0.81 |
| 30 s | 0.90 | 0.75 |

The scale-up threshold and the catch-up are now relative to s as well.

## Options

- **Minimizing node time plus priced lateness,** at the highest price of a hold, gives 0.82 for E = 2 s (calculated). Lateness
  within the budget costs the user nothing, so the budget is a constraint instead.
- **The current node count** instead of the day's mean would change the target through the day, and undo rescales. Not built.
- **s from the busiest subtask** tends to 1 among thousands. The mean of the busiest group includes the imbalance, and has the unit of u.

## largest-job-auto

It loses three nodes at once, at its peak.

| Version | Node seconds | Over the target |
| --- | --- | --- |
| a741d73, in its simulator (s = 0.98) | 28.04 M | 70 s |
| s = 0.92, epochs of 0.2 s: the policy chooses 0.84 | 29.88 M | 20 s for the loss, 200 s in transfers |
| s = 0.95, epochs of 0.1 s: 0.90. The load is about 1% higher | 28.47 M | 250 s |
| Three spare nodes instead of one, and the band counted as a part of a rise's step | 28.50 M | 0 s |
| The same, sizing a falling load for the top of the band (reverted) | 28.45 M | 190 s |

In the third row the loss found the job at 0.923, and the survivors that took the lost load were saturated. Two more spare
nodes cost 0.6%; the headroom for the same effect would cost about 3%. They follow from the price of a hold, if a tenth of all losses take one more node. That tenth is an assumption.

With the scheduler's single objective, the result depends on where in its band the loss, and the first rise of the morning, find
the job. The limits are 28.4 M and 86 s.

| Variant | Node seconds | Over the target, by seed |
| --- | --- | --- |
| 0.90, scale-up at 0.93 | 28.51 to 28.54 M | 0, 40 s |
| Planning one more rescale ahead | 28.48 to 28.61 M | 150, 0 s |
| The same, with smaller scale-downs | 28.44 to 28.45 M | 90, 20 s |
| 0.90, scale-up at 0.92 | 28.54 to 28.73 M | 0, 0 s, and 810, 20 s in a second form of the same rule |
| 0.90, scale-up at 0.91, smaller scale-downs | 28.66 M | 80, 60 s |
| 0.88, scale-up at 0.91 | 28.98 to 29.04 M | 230, 0, 310, 10, 0, 120, 0, 0 s |
| **0.91, scale-up at 0.928** | 28.30 to 28.36 M | 0, 0, 50, 80, 120, 0, 210, 90 s |

Three points of headroom bought no freshness: five of eight seeds pass either way. We kept the last row, for jobs from 1,000 slots. Its
scale-up threshold is no higher than that of other jobs. **It was chosen on this scenario,** and the scenario's own seed is one of the good ones.

## Slow transfers

`day-cpu` without its target was late for 20 s on 2 of 12 seeds: at 0.9 a transfer took 25 s, an hour of its curve. The headroom now
also covers the rise during one subtask's transfer, at a slope of three times the rate per day. In real time that matters only for transfers of over 20 minutes.

| Option | Node seconds | Late seeds of 12 |
| --- | --- | --- |
| None | 4,980 to 5,124 | 2 |
| Always include the transfer in the lead time | 5,131 to 5,271 | 7 |
| Headroom for a slope of 2 | 5,055 to 5,163 | 4 |
| Headroom for a slope of 3, which is about that curve's steepest | 5,191 to 5,392 | 0 |
| A utilization of 0.75 | 5,550 to 5,873 | 0 |

## Not solved

- In the one late run that we traced at 0.88, the coordinator spread the lost load over survivors, which were then saturated, and the
  controller left 9 to 13 ready spare slots unused for 240 s. The model assumes that a loss leaves the workers about equally busy.
- Measured on a real job of 883 subtasks at a stated 0.90, a fault cost 35 to 40 s over the target, and a compressed day at 3,569 subtasks was only 70% fresh. Until a job has measured
  two of its own, the policy assumes an outage of 1.5 s, which is too optimistic for that job.

## `day-cpu` on real cores

Measured once at 5ea25ab, on 32 cores, pinned and without a stated utilization: 5,669 node seconds, but 80 s over the target (86.7% fresh,
at most 13.8 s behind). The simulator gave 5,268 and 0 s. All of the lateness came from one scale-up at 351 s, from 4 to 5 subtasks of
`sessions` and 6 to 8 nodes. Its prefetch took 78 s, in which the last worker loaded 558 MiB; the day's other moves of that size took 5 to
15 s. That is 7 MB/s, near the floor of `CorePacer`, so the receiver was probably a running worker without idle time. Traffic rose by a
quarter meanwhile, and no other rescale could start. Not tried: sending a scale-up's state only to new workers, and withdrawing a
scale-up whose prefetch is far slower than planned.
