# A capacity target instead of requests for each cycle

## Problem

Release 0.5 derived its node requests from the moves of the current cycle, and cancelled a starting node 2 s after the last
move that used it. A job has no move while it recovers, is rescaled or lacks metrics, which is when it needs its nodes most.

| Case | Release 0.5 |
| --- | --- |
| Six node losses, 25 s apart, in a job on 12 nodes that start in 60 s (simulated) | 33 starting nodes were cancelled, in 5 batches. 192 s late, peak 42 s |
| Requests fail for an hour, with a dip of 15 minutes (`shortage-dip`, simulated) | 21 nodes fell to 10. 2,531 s late |
| A store outage of 60 s (measured) | No node was requested until it had ended |

## Options

| Option | Result on the six losses, simulated |
| --- | --- |
| Keep every starting node for 65 s | 130 s late, peak 21 s. It also keeps the nodes of every burst that has ended |
| Release nothing while any job is late | Not run: among 4,000 jobs one is nearly always late, and a failing job is late for good |
| **A claim for each job**, in slots | 130 s late, peak 21 s, 7% more node time. One job holds no more than it could use |

## Design

A claim has two levels. Nodes are *requested* for what the last decision requires, and *kept* for what the policy could give
the job for a backlog. Requests are counted in slots against all free capacity, so they are a lower bound; a pending move asks
for the rest. A stalled job's backlog is forecast as if it resumed at once, so a stall that the headroom clears requests nothing.

While requests fail, the controller cannot learn that they work again unless it asks. So it keeps one request open. A provider's
quota looks the same as a shortage and would prevent every later scale-down, hence the release of one node an hour.
`shortage-dip` is now never late, on the 21 nodes of the static policy.

## One ledger of slots

After a zone outage on real processes, agents refused 39 of 66 moves, and each refusal doubled a back-off. The guess was that the
agents' measured load is simply a worse estimate than the controller's reservations. It was the controller that was wrong: a move
that waits for nodes freed its job's old slots in the ledger at once, and other jobs were moved onto them.

Four seeds of `zone-outage` with a short warm-up, in which 12 jobs lose 7 of 17 to 26 nodes. Simulated seconds over the target.

| Version | The worst job | The mean of all jobs |
| --- | --- | --- |
| Release 0.5 | 205, 168, 255, 339 | 24, 14, 174, 169 |
| Claims, the new search, and no overload passed on to other jobs' nodes | 115, 174, 282, 199 | 26, 22, 131, 89 |
| Ready nodes before starting ones, and short interim moves | 148, 168, 184, 235 | 31, 21, 112, 102 |
| Agents refuse no slots (three seeds) | 123, 134, 137 | 58, 64, 115 |
| **Slots count until a pending move has freed them** | 95, 92, 139, 145 | 15, 17, 91, 82 |

The last three rows include the forecast for overloaded jobs that is described below. Agents now check only memory and disk.

## On real processes

Measured once each, with all output right, on five cores that other work kept saturated, so the figures are upper bounds.
Machines start in 60 s. "Least" is a fluid model in which three times the load is requested at the first fault.

| Case | Release 0.5 | Now | Least |
| --- | --- | --- | --- |
| 36 jobs lose a zone of 3 nodes: the worst job | Over 190 s | 103 s; no move refused. It had 8 nodes, the earlier run 7 | 69 s |
| A job on 12 nodes loses a zone | 158 s | 132 s | 66 s |
| A store outage of 60 s under 36 jobs: the worst job | Over 185 s | 133 s | 88 s |
| A fivefold step within 30 s | 112 s | 95 s. It had 4 nodes before the step | 49 s |
| A cold start after 60 s, on at most 9 nodes: the worst job | Over 236 s | Over 235 s: a past shortage denies backlogs the free slots | 201 s |
| A job on 12 nodes loses 6, 25 s apart | Over 199 s | 174 s | 39 s |

## What failed

- Nodes were also requested for the backlog that an *overloaded* job would have once they were ready. A fivefold step was 114 s late instead
  of 120, for 15% more node time, and the losses above changed by at most 4 s. One spike took 294 nodes instead of 220. Removed.
- After two separate losses, as many spare nodes were held as had been lost in the last start-up: 116 s instead of 121 for the six
  losses, for 12% more node time. They start too late to matter. Not kept.
- Claims bypassed the stepwise requests for bursts: a burst of 8 s took 151 nodes instead of at most 35. A claim is now
  limited by the same steps.
- A job counted as stalled after each rescale, because its counters restart. `idle-then-peak` was 262 s late instead of 194.
- Claims were summed before the cycle's accepted moves had begun. A job with an interim and a pending move requested its nodes twice.
