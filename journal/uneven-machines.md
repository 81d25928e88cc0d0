# The controller on uneven machines

Figures are simulated unless they are marked.

## The problem

With shifts in the coordinator, the controller still moved a late wide job continuously: 14 or 15 times in 300 s of `noisy-peak`, and four times in 237 s on VMs
(both measured). With a model of shifts, the simulator showed the same: 24 moves. Its decisions had six causes.

| Cause | Change |
| --- | --- |
| Each node that became ready got a move of its own, as did each few subtasks at `max_nodes` | A part of a scale-up needs a gain of 10%, or must have waited until the gain is worth a move's duration |
| Any saturated slow period of 3 s was a step of the node's speed, and was remembered for two minutes | A step must be deeper than six times the measured variation, or below 45% |
| A worker was overloaded by its own share over its own speed, which shifts had long corrected | On fluctuating nodes, the load is the level that `compute_shares` reaches, and it counts only beyond saturation |
| The policy sees busy times at normal speed. So in a slow period the job lagged with no saturated group, which it took for waits that busy time omits, and added a tenth to a group | The saturated gauge is lower by twice the group's loss to the variation |
| A pending scale-up kept the subtasks that the cluster had refused. Once the backlog reserved less they "fitted": 249 subtasks on 208 slots | The pending size is cut to the granted one |
| A node in a slow period was suspected of costly keys and left | The same depth applies to a straggler |

A paused job is no longer levelled, consolidated or moved off a slow node.

## What each step gained

Moves in `noisy-peak`, with two or four first columns of the speeds. The steps are cumulative.

| Step | Moves |
| --- | --- |
| Before | 24 in 300 s |
| Deeper steps, suspects, headroom by width, and a group's load as its demand over its total speed | 13 and 18 in 300 s |
| A minimum gain for parts, and the cut pending size | 5, 8, 8 and 12 in 300 s; about 20 in 600 s |
| The level over all groups of a worker, and the lower saturated gauge | 5 and 5 in 600 s |

## What failed

- **Leaving every divisible group to shifts.** On steady machines a slow node is a fault that lasts, and one early move is right. A step also shows that shifts did not
  relieve the node. So only fluctuating nodes without a step are left to them.
- **A level for each group by itself.** A worker that runs two groups looked overloaded at any shares, and caused a move every 20 s.
- **Common slow periods as the deepest that a tenth of the nodes had had.** That takes several seconds to learn, and the first periods became steps: three of the nine
  moves in a run on 32 cores (measured). The variation is known from the first sample.
- **More headroom for a job whose usual freshness is near its target.** At full size the median freshness was 3.9 s at a utilization of 0.41 and of 0.70 alike, since it grows with
  the width. The rule drove the job to 6,000 subtasks.
- **The variation without each node's mean.** It is stable, 0.06 to 0.08 instead of 0.11 falling to 0.07. But the first request was too small, and the first scale-up ended 25 s later.
- **Keeping the variation in each node's estimate.** During a long transfer only slow nodes are observed, and the others were forgotten: it rose from 0.11 to 0.18, and the job by a third.
- **One search for each slow node.** At full size that was up to 50 searches in a cycle. A job's slow nodes now leave in one move, once their lost work exceeds its price.

## Headroom by width

A group of *n* subtasks uses 1 − *v* (1.3 + 2 / √*n*) of its capacity. The constants were chosen with the simulator, so that a job saturates where it did on VMs: near 0.8.

| Constants; a tenth of the largest job at its peak, with an earlier model of shifts | Nodes | Seconds over in 1,100 s | Moves |
| --- | --- | --- | --- |
| 1 and 2.5 | 95 | 127 | 17 |
| 1.5 and 3 | 96 | 0 | 12 |
| 1 and 2.5, with a target lower by 0.6 *v* for the noise of the loads | 90 | Under 1, at most 5.8 s behind | 10 |
| 1.2 and 2.5, with the same | 94 | 0 | 7 |

Narrow groups needed only 0.04 less on VMs (measured), hence 1.3 and 2. The scheduler already spread each group of `noisy-peak` over as many nodes as it has subtasks.

## The simulator

Loans approach a level with a time constant of 1.5 s, and the stages share a queue of 0.1 s each. Both constants were fitted to the first four rows.

| Run | Measured | Simulated |
| --- | --- | --- |
| `noisy-peak` on 45 nodes: rate under a backlog | 76,000 to 80,000 | 78,000 |
| The same without shifts; the measured job also moved, on 39 to 52 nodes | 57,000 | 56,000 |
| A tenth: p99 at a mean utilization of 0.70; of 0.75 | 3 s; 4 to 5 s | 3.4 s at 0.68; 4.3 s at 0.74 |
| A tenth: its tightest group's utilization under a backlog | 0.76 to 0.81 | 0.78 |
| A tenth without shifts | 122,000 on 80 to 97 nodes; 142,000 on 95 | **112,000** on 92 |
| Full size without shifts: the share of its limit | 43% | 50% |
| `noisy-peak` with the default policy: node seconds | 10,903; 10,841; 10,838 | 10,630 |
| Its seconds over the target; its highest lag | 63; 32; 40, and 11.8; 10.6; 9.3 s | **23**, and 9.0 s |
| Its first large scale-up | 35; 30; 34 s | **7 s** |

Transfers on slow nodes, the loans of added subtasks, a cold start and planning time are not modelled. `wide-day` with `speed_spread = 0.1` takes 9,330 to 9,460
node seconds with three seeds, against 9,520 on equal nodes and 10,110 before; part of that gain is the model of shifts.

## The largest job through two days

| Nodes | Mean count | Saved against 731 | Seconds over; the budget is 173 |
| --- | --- | --- | --- |
| Equal | 357 | 51% | 780, of which 330 after losing 40 nodes at the peak |
| Measured speeds | 475 | 35%; 42% against their mean speed | 1,145, nearly all while traffic rises or after a loss |

Both precede the rule that keeps a scale-up of under a minute whole. That rule has not run on machines: there, its three steps had taken 95 s for 20 GB (measured).

## Open

- `noisy-peak` starts at 39 nodes, and is 10 s behind when others are ready. It then grows to the maximum, and holds that for two minutes.
- After a catch-up, single narrow groups still get moves of their own, for one to five subtasks.
- A group of one subtask gets no headroom for the variation. A hot subtask, or one node with a step, makes the whole job's speeds count as lasting.
