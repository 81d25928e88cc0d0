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
