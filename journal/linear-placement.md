# Placement in near-linear time

CPU times are measured on one core of a busy 32-core machine. They are of the real planning code, with a simulated engine.

## Problem

At full size the controller used a whole core and ordered no scale-up, with 17 machines idle. The simulator reproduced both
once its nodes differed in speed (`speed_spread = 0.15`), or 5% of them were lost at a utilization of 0.88.

| Cause | Effect |
| --- | --- |
| The leveller added or moved one subtask at a time, and solved all shares again for each of six trials | Quadratic: up to 21 s for 3,000 subtasks, and 1.4 s for 26 on an overloaded cluster |
| A move that waited for nodes was searched again in every cycle | The controller never rested |
| Pricing a candidate looped over dictionaries of slots, dozens of times for a move in steps | Two thirds of a cycle, once the leveller was fast |
| A scale-up had to leave every worker under the overload limit. A subtask of a late job reserves a whole slot, so any slower node exceeded it | The scale-up was refused as `cluster_capacity`, after a dozen searches for a part that fits |
| A late job left each slow node, without a replacement | 147 nodes fell to 121 while the job was minutes behind |

## Options

| Option | Verdict |
| --- | --- |
| A time limit on the old search | Not built. It would return the placements that were refused, and make the simulator depend on its host |
| Planning in another process | Not built. It protects the lease, but the late job still waits for its plan |
| A linear program for shares and a min-cost flow for subtasks | Not built. Disks, memory and hot subtasks make it an integer program |
| **Insert many subtasks at once, and improve in at most twelve rounds** | Kept |

## Design

- **Insertion** (`scheduler/insertion.py`) takes the best worker of each node in one pass, so a group needs about as many passes as
  a node gets subtasks of it. If subtasks must share workers, those of the groups with the most slack are taken first.
- **Rounds** (`levelling.py`) remove as many subtasks from the busiest workers as cover the excess, and insert them again. A round that
  gains nothing is repeated with a quarter as many. A round of one subtask also tries its best swap.
- **Spreading** (`spreading.py`). Shifts move load only within a group, and all slots of a node slow down together. So a node gets at
  most its part of each group, rounded up. Insertion does that by itself unless few groups grow. Swaps then repair it.
- **Pending moves** (`control/pending_moves.py`) are carried over for 5 s, and searched again before they are applied.
- **A budget** for each cycle counts searches by their size, not by a clock, so a simulation stays reproducible. Only a surge of many jobs reaches it.

## Results

| The longest cycle, in CPU seconds | Release 0.5 | Now |
| --- | --- | --- |
| The largest job loses 5% of its nodes, at a utilization of 0.75 | 1.2 | 0.4 |
| The same at 0.88 | 16.5 | 0.4 |
| The same on 172 nodes of 20 slots whose speeds differ | 8.4 | 1.0 |
| A surge of 46 jobs in a full cluster | 1.3 | 0.3 |
| A surge of 10,000 jobs on 2,000 nodes, of which 9,000 change in each cycle; measured before swaps were added | Not run | 1.1 |

Faster plans did not make the largest job fresh at a high utilization. With a stated 0.88 it was 254 s late after that loss, and took all
1,000 nodes. At 0.9 on 306 nodes of 8 slots, a loss of 4 took 581 nodes and was 294 s late, against 461 and 164 s with release 0.5, in one
seed each. That job was short of capacity before the loss. The cause of the difference was not isolated.

## What failed

- The first version had no swaps, and passed all tests. But workers that are nearly full take no further subtask: on recorded problems of
  `deep-faults` the busiest worker was at 1.08 instead of 1.01, and `deep-day` used 5.5% more node time. More rounds changed nothing.
  With swaps, the figures are 1.04 and 2.7%. On the problems of wider jobs, the new search is up to 1.5% better than the old one.
- Swaps for spreading made saturated workers load whole subtasks, with 2% of their time. A late job is no longer spread at that price.
- A scale-up of a packed job returned state to running workers in its first step, which then took 240 s and blocked the nodes that
  arrived meanwhile. Running workers now gain only in the last step, and a move on the ready nodes must end well before the requested ones are due.
- That limit at first rejected every move of the largest job, so 340 ready nodes idled until the last requested one had started. A scale-up
  now gets a first step that fits the limit. The same for migrations gave a useless step every 5 s, so those must fit it whole.
- Sources were first ranked by load alone. A subtask without work then won each round, and two hot subtasks stayed on one worker.
- A carried-over move counted as a failed search and backed off, so its node was cancelled every 24 s.
