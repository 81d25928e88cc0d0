# A band around the target, and the cost of a rescale

## Problem

`day` asks for 90% of the ideal saving with at most 30 rescales. The ideal sizes every instant for the
target. Traffic falls and rises fivefold, so 20 rescales make steps of 17%, and a policy that stays under
the target idles half a step on average. Utilization has to average the target instead.

## Options

Simulated, each with one mechanism disabled (`python experiments/policy_ablation.py SCENARIO`), shortly
before the last changes to the policy.

| Scenario | Variant | Saving (ideal) | Utilization | Within 5 s | Rescales |
| --- | --- | --- | --- | --- | --- |
| `day` | Chosen | 0.473 (0.476) | 0.669 | 1 | 22 |
| | Scale up as soon as the target is exceeded | 0.457 | 0.649 | 1 | 32 |
| | Do not lead the trend by part of a step | 0.468 | 0.663 | 1 | 20 |
| | Let any saving accumulate, however small | 0.478 | 0.674 | 1 | 23 |
| `ingress-trace` | Chosen | 0.612 (0.636) | 0.548 | 0.9995 | 283 |
| | Frequent rescales cost no more | 0.624 | 0.566 | 0.9995 | 383 |
| `premiere` | Chosen | 0.387 (0.416) | 0.684 | 1 | 9 |
| | Assume linear scaling | 0.385 | 0.683 | 1 | 12 |
| `contention` | Chosen | 0.453 (0.455) | 0.728 | 1 | 23 |
| | Assume linear scaling | 0.453 | 0.724 | 1 | 23 |

The band is what matters on `day`. We expected more of the trend lead: it gains half a point. The learned
exponent matters only for large steps; along a curve each rescale corrects the last one's error.

## What failed

- **Reservations that followed the load at once.** While damping held 78 subtasks after a drop in `steps`,
  consolidation packed them onto a third of the nodes, and freshness reached 82 s. Held subtasks now hold
  their slots (maximum freshness 3.1 s in the next run). The first version held a slot for every subtask,
  even those that never had one, which raised the migrations in `windows` from 10 to 23.
- **A scale-up that followed the forecast while its nodes started.** On a ramp it always waited for its newest
  node, and was applied at utilization 1.0. Freezing the pending size cut the maximum freshness of `steps`
  from 3.1 to 1.8 s.
- **Leading the trend and then rounding up.** Groups of one to three subtasks got both margins, and
  `day-cpu` had utilization 0.611 against a target of 0.62. The lead now subtracts half a subtask: 0.625,
  together with the other changes of that run.
- **Growing every group that was above the target at all**, whenever another one scaled up. A measured `day-cpu`
  had utilization 0.619. A group now joins only from halfway to the band's upper limit, which raised the
  simulated mean of six seeds from 0.631 to 0.638, for one more rescale. Earlier scale-downs gained as much
  (0.637), but took two more rescales on `day`.
- **An uncapped frequency cost.** After a series of scale-ups, `steps` kept three times its need for over
  20 minutes (saving 0.458 instead of 0.535). With the factor capped at 6 it saved 0.515. The table
  used that cap; the final one is 3, which gains 0.8 points on `ingress-trace` for about 10 more rescales.
- **The mean of the measured pauses.** One rescale that coincided with a window's burst measured 4.3 s and
  made the policy cautious for minutes. The median needs two good rescales to recover, which is still slow.
