# Node speeds: measured directly, and only the lasting ones

## Problem

`node-speed.md` inferred speeds from each group's time per record, against its peers and its own history. It had three faults (measured):

- A healthy node with 100 jobs was rated at 3 to 12%. Their workers wake together, and a worker counted as busy enough to judge because of its waits for a core.
- A node that was five times slower went unnoticed if the function waited, since that gave one observation, and one could also be a costly key.
- Every slow period of 3 s changed a speed. A tenth of the largest job ran 14 migrations in a row, each longer than the slowdown that caused it.

## Choice

**The agent measures its host.** It takes the larger of the steal time and the time for which a timer of 10 ms is late by 10 ms or more, without the agent's own work
and waits for a core. The timer reveals hosts that report no steal time, and frozen nodes. It misses shorter stops, which only the comparison with peers shows.

That second observation replaced the cost histories, the test for throttling, the common change of a job, starved peers, and the rescaling of all speeds to their median.
A sample no longer depends on earlier estimates. A worker must be busy without its waits to be judged.

**A speed is the median of two minutes.** A faster step needs a worker that is saturated and still has 85% of its assigned share, so that shifts have not relieved it.
That needs no knowledge of shifts, and so also holds for groups of one subtask, for hot keys, and in the simulator.
Fluctuations are removed from each group's load, and their mean over two minutes is added to the whole job's.

| Not chosen | Why |
| --- | --- |
| CPU pressure | A healthy node with many jobs has it too. It would bring back the first fault |
| Always waiting a minute | A group of one subtask has no shifts, and is 20 s late by then (calculated for half speed) |
| Never a step for a group with peers | Shifts can be refused, and cannot relieve a node at a tenth of the speed |

## Results

Measured on a 32-core machine, alternately, together with `straggler-pacing.md` and the first version of shifts (54e71695). A dagger marks a starved host.

| | Before | After |
| --- | --- | --- |
| A waiting job, one node at a fifth of the speed: found after | Never, in 40 s | 8; 5†; 5 s |
| Its highest lag; the whole cluster shared one core | 21; 15; 29† s | 30; 14†; 10 s |
| The first 120 s of `noisy-peak`: migrations | 9; 8; 7† | 3; 5†; 5 |
| Its other rescales | 0; 2; 0† | 3; 1†; 2 |
| Its input processed | 77; 80; 63†% | 79; 57†; 82% |

**`noisy-peak` still migrates.** It was 17 to 37 s behind in the median, with saturated workers that kept their shares, and those are steps.

Simulated, without shifts: `commuter`, `deep-day`, `deep-faults`, `wide-day` and `hot-key` are unchanged. With `speed_spread = 0.1`, `wide-day` takes 10,110 node seconds
instead of 9,850, with a p99 of 4.8 s instead of 3.8 s, and `deep-day` 1,918 instead of 1,881. Small differences now take a minute to learn.

## Left

- A slower processor without steal time, under groups that have no peers, is now a cost and not a speed.
- A job that runs on the only node in use has no median to be compared with.
- Real steal time was not tested on many machines.
