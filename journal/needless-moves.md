# Moves that made a job late

Figures are simulated unless they are marked as measured.

## Problem

The largest job's two days were 650 to 850 s late on equal machines. A trace of every decision showed that most of it had no fault as its cause, but a move.
`noisy-peak` took five to seven moves, and a quarter of the largest job on VMs took five in a row on a full cluster, which cost a fifth of its rate (measured).

## Causes and changes

| Cause | Change | Gain |
| --- | --- | --- |
| With little headroom, every scale-up counts as urgent, so a part of it went onto the running workers, in steps. Until the last step, such a worker has an added subtask beside its whole share. Each time cost 110 to 290 s | A fresh job makes no small interim move that needs steps | Equal machines: 540 to 250 s late. That run also had newer rules for requesting nodes |
| On uneven nodes, a worker slightly over its reservation caused a move of up to 28 GB, although shifts had relieved it | Such a move needs a saturated worker | A tenth, with speeds: 404 to 148 s late, for 0.7 points of the saving. One run each, and the second also had the urgency rule below |
| A node that is always slow counted as variation for its first minutes, so a new job was sized 10 to 20% too large | The variation is measured against each node's mean of 30 s. Its constants rose by 30%, so that a job saturates where it did | `noisy-peak`: 10,630 to 10,920 node seconds before, and 10,130 to 10,240 after; 10,180 to 10,520 with the new constants |
| The backlog's forecast assumed that workers reach 0.95, and waited for a lag, so requests trickled for a minute | It uses the tightest group's capacity on such nodes | With starting nodes kept, all 52 are requested at 4 s and join in one or two moves. Five columns: 0 to 4 s late in four and 29 s in one, instead of 5 to 41 s |
| A large part of a scale-up was divided into steps, although loans fill its subtasks | It stays whole if it takes under 90 s. So does a small one of any duration, if the cluster cannot grow by another tenth | Losing 4 of 306 nodes: 274 to 219 s late, in 5 moves instead of 13 |
| On a full cluster, a cold start's costs promised a large gain from subtasks that only share slots | A long move that adds few slots waits until its gain has been worth it | Not run on machines |
| A backfill took back its slots seconds after each shortage | It waits for a reversal window | `backfill-neighbors`: 28 reversals to 0 |
| A lag of 1.5 s removed the margin of a slope through a few samples, which caused urgent scale-ups at steady load (measured) | The slope needs a lag beyond the slack | Not run on processes |

The simulator now lets added subtasks carry load while their state loads. Its first version gave the policy no metrics meanwhile, which made
`large-state-morning` 466 s late: the policy must see the arrivals during a move.

## The final two days

The rows above are single runs, and the final code gave worse figures than their best, after further changes to node requests, steps and the model of loans.
A few incidents decide each run, so a difference of 200 s may be chance. It was not traced.

| Nodes | Saved | Seconds late; the budget is 173 | Longest late periods |
| --- | --- | --- | --- |
| Equal, full size | 49% | 490 | 220 s after losing 40 nodes; 190 s from 128,480 s, without a fault; 60 s after losing one |
| Measured speeds, a tenth | 37% | 296 | 191 s after losing one; 57 s without a fault |

## What failed

- Counting a scale-up as urgent only beyond saturation. Noise in one narrow group still exceeded it: three late periods instead of four.
- Rounding a group's size to the nearest subtask on uneven nodes saved about 100 of 10,600 node seconds, and was removed.

## What stands in the way

- **`noisy-peak`.** With costs that give the measured load of 135 slots, eight columns were 17 to 29 s late, on 10,400 to 10,900 node seconds. The job is 10 s behind when
  its nodes are ready, and all 52 remove 0.13 s of that each second. Its limit of 47 nodes needs a mean utilization of 0.72, and whole subtasks in 20 groups leave 0.68.
- **Losing 40 nodes at the peak** costs 160 to 220 s of a budget of 173 s, since replacements take 120 s to start. Only headroom avoids that.
- **Steps may be obsolete.** Keeping every scale-up on a nearly full cluster whole also made the expected failure `test_large_state_stays_fresh_through_a_scale_up` pass.
  Two tests require steps for a move of five minutes, and no such move has run with loans, so steps remain.
- **Losing 4 of 306 nodes at a stated 0.9** is still later than the 164 s of release 0.5. That job falls behind from its start, and gets nodes only after 166 s.
