# Fewer and lighter moves of a wide job

Figures are simulated unless they are marked as measured. Each is one run.

## Problem

`noisy-peak` missed its limits, a quarter of the largest job made two moves of 45 s for 4 and 7 of its 880 subtasks (measured), and a tenth was to play a day in 30 minutes with 210 GB.
Every decision was traced, in that day and in `noisy-peak` on processes. The full `noisy-peak` saturates 16 cores; one with a fifth of the rate and five times the cost makes the same decisions on them.

## Causes and changes

| Cause | Change | Gain |
| --- | --- | --- |
| A scale-up that the cluster had cut was kept at its first sizes, which came from cold costs. It then fitted, so no rule against small moves applied. The job went 211, 210, 209, 208, 210 subtasks while it caught up (measured) | A cut scale-up is divided again by the current loads. Reductions alone are no reason for its move. A job that fills 97% of the cluster needs a gain that is worth a long move | No such move in four measured runs |
| The costs of deep stages are up to 60% too high in the first second (measured) | No small move in the first 5 s. Nodes are still requested | Not measured alone |
| A wide job got 395 subtasks for 388 slots (measured) | At most one for each slot | Tested only |
| Levelling relocated 73 of 152 subtasks, and 122 GB, to lower a peak of 1.12 on slow nodes that shifts relieve | No subtask moves for half the saturation margin | With the next row, the day: 95,300 to 92,600 node seconds |
| A scale-down priced its placement for the 20 s since the last one, and left 75 subtasks on 28 nodes of 4 slots | It counts the time since the job last grew | 74 subtasks on 18 nodes |
| A scale-up put state into busy workers, and took 240 s | A candidate with idle workers only, priced as if the others were saturated. It stays whole up to 180 s | With slow transfers, and withdrawals in the model: 341 to 127 s late. The limit of 180 s was not measured alone |
| A slow period under one narrow group added 3 subtasks, and then 1, right after a scale-down: 12 reversals (measured) | On uneven nodes, a scale-up of under 5% must be needed for as long as a rescale takes | No reversal in the next two runs. The day, from three columns: 20, 327, 318 s late before, and 188, 140, 177 after |
| The morning's first scale-up added 8%, and blocked the next for 160 s | It covers a daily curve's growth during two transfers | The day: 95, 59, 135 s late, and at most 13 s behind instead of 31. `largest-job-auto` got worse: 29.61 to 29.65 M node seconds, and 0 to 20 s late |
| The saving of a scale-down began to count only after the reversal window | It counts meanwhile | Not measured alone |

## `noisy-peak`

Measured on a 32-core machine, with right output. The engine changed at the same time, so no gain is the controller's alone. **No run met all limits.**

| Code; first column | Seconds over; the limit is 2 | Most behind; 7 | Node seconds; 9,870 | Reversals; 0 | Behind when the nodes came |
| --- | --- | --- | --- | --- | --- |
| Before; 0 | 13; 30; 6 | 9.1; 9.2; 8.2 | 10,811; 10,610; 10,362 | 0 | 11 to 13 s |
| Without the confirmation, the limit of one subtask for each slot and the growth during transfers; 0, beside six simulations | 62 | 15.3 | 10,373 | 0 | 14 s |
| The same, alone | 0 | 4.9 | 10,119 | 12 | 8.6 s |
| With the confirmation; 0 | 16 | 8.7 | 10,662 | 0 | 11.9 s |
| Final; 20 | 25 | 12.3 | 10,841 | 0 | 13.6 s |

## What failed

- Withdrawing a scale-down once its target had become too small. Costs that were measured during the move withdrew two good ones.
- A better division of the first 160 slots lowers the busiest group only from 0.94 to 0.91 (calculated from a measured run).
- Giving up the six slowest of 52 nodes lowers the variation only from 0.072 to 0.063, and raises the mean speed by 3% (calculated).

## What stands in the way

- **`noisy-peak`'s lateness is decided before any node can arrive.** 40 nodes fall 7 to 15% short, by the host's own speed, and the backlog begins to fall only 10 to 25 s after others are ready. A job that is over 9 s behind by then is late at 90 s.
- **Its node time.** The policy needs 184 to 198 subtasks and a spare node, which is 46 to 50 nodes. A scale-down within 60 s of the scale-up's end counts as a reversal. The limit leaves 45 nodes after 150 s.
- **A day in 30 minutes.** State does not move faster when traffic does. At night a subtask has up to 9 GB, and a move takes 100 to 180 s, in which the load grows by half. With transfers as slow as on VMs,
  the day takes 57 to 59 nodes and is 92 to 97% fresh. That saves 22 to 25% against 76 nodes of full speed, or about 36% against the 90 that its load needs at 0.75. A scale-up cannot be enlarged while it fills.
- **Two days at the full size.** On equal machines, the only late period of 15 s or more in the first 160,830 s was the loss of 40 nodes: 180 s, of a budget of 173. It was three periods and 490 s. That run precedes the confirmation and the growth during transfers, and was stopped before it gave a saving.
  More headroom would exceed the limit of `largest-job-auto`, which has 0.2% left.
- **Two days of a tenth, on measured speeds.** The final code is 62 s late instead of 296, within the budget of 173. It saves 31% against 76 nodes of full speed, instead of 37%, and 38% against 85 at their mean speed.
  The model's load is now 7% higher, which the static size omits. The two causes were not separated.

## Two suspected regressions

- **A first scale-up at a utilization of 1.35** is decided after 4.8, 4.1 and 4.6 s, against 4.1, 3.9 and 5.0 s in release 0.5 (measured alternately). The promise check's 7 to 8 s count from the submission.
- **`zone-outage`** is 67 s late, and at most about 7 s behind. Its 19 survivors are full. Two of the 12 jobs keep a saturated worker, and stay 6 to 7 s behind until nodes arrive after 90 s. It was not traced why an earlier version gave 21 s.

## Open

- One late job's scale-up took 49 of the 52 ready nodes, and needed a migration 6 s after its end (measured).
- After a scale-down, a node is sometimes released and requested again as the spare one.
