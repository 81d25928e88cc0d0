# Node speeds and levelling

## The problem

Each stage waits for its slowest worker. At b37c352, with one node at half speed, `deep-slow-node` was over its target for
122 s, and `deep-faults` for 159 s (both measured). The scheduler treated all nodes, and all subtasks of a group, as equal.

Sixteen of the deep job's twenty groups have one subtask. They have no peer to be compared with, and no key groups to give
to one. So weights alone solve the 3,000-subtask job but not the small one: subtasks must also move, and the speed must also
come from a group's own history.

## Limits

| Term | Limit | Reason |
| --- | --- | --- |
| Detection | 3 samples, 3 to 4 s | One stall can span two samples |
| Lag until the load is shed | (4 s + rescale) × (1 − 1/1.5), or 2 s with a rescale of 2 s | A worker at 0.75 needs 1.5 at half speed |
| Busiest survivor, deep job on 10 nodes | 0.66 | The mean: 11.8 busy slots on 18 |
| Busiest survivor, wide job on 49 nodes | 0.71 | The mean |

## One solver

`scheduler/shares.py` computes shares by iterative proportional fitting. It discounts only workers above a limit, so a placement
that was valid before keeps equal shares. `scheduler/levelling.py` adds a greedy insertion and a local search over moves and
swaps. The pair replaced the recovery spreader, the limit of five survivors, and the overcommit heuristic.

Considered and not built:

- **The scheduler splits a group of one subtask.** It would pack perfectly, but the parallelism belongs to the policy, which would
  undo the split, and each such pair counts as a reversal.
- **Shares in proportion to speed, and nothing else.** A group of two with one subtask at half speed goes from 0.75 to 1.0.
- **A linear program.** It needs another dependency, and its vertex solutions move more state than they must.

## What each change gained

Simulated with the policy of b37c352, one seed each. "Over" is seconds over the target.

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| Speeds and levelling | `deep-slow-node`, half speed for 100 s | 79.5 over; 1,826 node seconds | 0; 1,577 |
| The same | `wide-steady`, a slow and a lost node | 98.5 over; 57 nodes | 0; 49 |
| Packing by shares | `wide-day` | 9,702 node seconds | 8,956 |
| The same | `deep-day` | 1,889 | 1,805 |
| Speed estimates, levelling already on | `wide-steady` on unequal nodes | 258 over | 0 |
| The same | `wide-day` on unequal nodes | 59 over | 46 |
| A CUSUM allowance from the measured noise, instead of 0.1 | The same | 46 over | 19 |
| A new node is planned at the tenth percentile | The same, three draws of speeds | 45, 48 and 0 over | 0, 0 and 0, at equal node seconds |
| No search for moves below the limit | The same | 12.7 s of planning | 7.2 s |

Unequal nodes have log-normal speeds with σ = 0.2, clipped to 0.55 and 1.2. Until the tenth percentile was used, that run was
chaotic: unrelated changes moved it between 5 and 46 s, so the CUSUM row is weak evidence.

On real cores, `deep-day` took 1,978 node seconds at f51d217, against 2,128 at b37c352 (measured, one run each, with other changes
between them). The lower bound of a large job's consolidation cooldown in compressed time was then cut from 30 s to 10 s, nearer to
the 7.5 s that this scenario's time scale gives. That saves 1.3 to 2.2% there (simulated, three seeds), and nothing in real time.

## Recovery: spare slots or levelling

Simulated: one node goes silent and is detected after 3 s, so that the stall exceeds the target. Four seeds.

| Design | Deep: nodes | Busiest worker | Over | Wide: nodes | Busiest worker | Over |
| --- | --- | --- | --- | --- | --- | --- |
| The old spreader (224c5a3) | 10 | 0.80 to 0.91 | 12 to 48 | 49 | 0.77 to 0.86 | 5 to 14 |
| One spare node | 11 | 0.70 to 0.76 | 19 to 20 | 50 | 0.76 | 5 to 8 |
| Levelling, any move above the limit | 10 | 0.70 to 0.77 | 8.5 to 18 | 49 | 0.76 | 5 to 6 |
| **Levelling, moves only for a clear gain** | 10 | 0.76 to 0.77 | 7 to 17 | 49 | 0.76 | 5 to 6 |
| The same, after packing by shares | 9 | 0.77 to 0.81 | 20 to 31 | 45 to 47 | 0.77 to 0.80 | 5.5 to 7 |

A spare node was expected to win, and did not: all lost state goes through its one network link, while survivors restore in
parallel. The simulator waits for whole downloads, which overstates that. Both designs remain, since a recovery uses whatever spare
slots exist, but a cluster this small holds none for lost nodes.

Packing has a price: the small job saves a tenth of its nodes and takes twice as long to catch up. It therefore stops where the
job could still lose a node.

## What failed

- **The first run on real cores was over its target for 28.7 s** (d2612eb). The first shed worked, with a peak of 4.5 s. Forty
  seconds later the node got load back and the job fell behind for 45 s. The cause is inferred, as that version did not log speeds:
  the throttle's period of 100 ms divides the epoch length, so short tasks can run between the stops for a long time. A light
  worker then reads as normal, and outvoted the saturated one. Three changes followed together: a tie keeps the current speed, a
  saturated worker's time off the core is an observation, and a slow node is planned at its lowest speed for two more minutes.
  The next run (f51d217) was never over its target, peaked at 3.3 s, and logged one speed: 0.494.
  The expected trap was the opposite one, that a lightly loaded node looks slower.
- **"No key group above 0.15 slots" was the wrong test of whether a group can have chosen shares.** With Zipf keys most wide groups
  failed it, and a slow node kept its full share: 56 s of lag in a simulated full cluster.
- **A caller that omits the applied shares makes the loop repeat a migration for ever**, and the policy never gets a settled
  sample. Shares are therefore part of the committed assignment and of the job's summary.
- **A node requested for a terminating node was released as it became ready**, because the levelled job waited out the delay for
  overloads. A job that was levelled while its nodes start no longer waits.

## One estimate with an uncertainty

On one-core machines, a record's cost differed from 58 to 115 µs between machines and drifted by 20% within a minute
(measured). Following those estimates migrated state every 12 s, and the job fell 110 s behind. Release e44c420 therefore gave such nodes a second
estimator, which ignored differences under 20%. A machine near that threshold caused ten migrations (`many-keys.md`).

In the recorded runs, the median difference between two samples of a node grows only from 1.6% at 1 s to 2.8% at 100 s on two-core machines, and from 7% to 13% on
the noisiest one-core ones. So noise belongs to a node, and averaging removes little of it. The old estimator had one noise level for the cluster, and
set a speed from the last three samples, that is, from the excursion that had triggered it.

`control/speed_estimate.py` keeps a level and a variance for each node. A CUSUM test finds steps beyond that node's variation, and other samples are averaged.
The planned speed moves only when the level differs by more than its uncertainty. A saturated worker that lacks its core is judged by its
time on the core alone: record counts of the same second overstated its speed.

Replayed with `benchmarks/speed_replay.py`, e44c420 against 67bab26. The error is the RMS of the logarithm of 30 s means over the planned speed.
The replay treats every node as transferring during a rescale, and cannot show the moves that a different estimate would cause.

| Recording | Speed changes | Error | Half-speed node, whose workers got about 0.42 |
| --- | --- | --- | --- |
| `wide-steady`, 49 machines | 33 to 3 | 0.034 to 0.034 | 0.60 and then 0.50; now 0.51, one sample later |
| Another one, not used for the design | 18 to 1 | 0.035 to 0.038 | 0.53, and a false 0.69. Now neither: the recorded job left the node after two slow samples |
| `many-keys`, 20 machines, two runs | 0 to 2; 0 to 0 | 0.045 to 0.043; 0.046 to 0.044 | |
| A per-record job on 16 noisy machines | 3 to 11 | 0.195 to 0.187 | |

The last row is the price of following differences under 20%. Simulated reports of 34 scenarios were identical before and after the first version.

| What failed | Change |
| --- | --- |
| Of two workers, the one nearer to the planned speed always counted. A node at 0.8 stayed at 0.85. | Workers that agree within the node's variation are averaged. |
| A sample weighed as much as the gap before it. After a transfer, one slow sample doubled the variation and delayed the verdict. | All samples weigh the same. |

## CPU time

At 2,923 subtasks on 731 nodes, in the simulator on a busy 8-core machine: 70 to 90 ms for each sample of the estimator, at most 0.24 s
for a planning cycle, and 70 ms for a recovery's placement and assignment.

## Left open

- The fixed cost is assumed to be 8% of an equal share's load, not fitted.

`wide-runs.md` continues on real machines, where several of these simulated gains did not hold.
