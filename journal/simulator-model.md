# The simulator's model

## Problem

A day of 4,000 jobs must take minutes, with the real policy, scheduler and balancing code in the loop.

## Choices

- **One queue per source, not one per edge.** The engine admits epochs end to end, so a job advances at the pace of its
  busiest worker, fullest node or slowest sink. A step is then a few dozen array operations over all jobs.
- **Fixed steps, with pauses in continuous time.** A 20 ms pause inside a 10 s step takes 0.2% of that step's capacity.
  An event-driven model was not built: `fleet` has 360 million checkpoints.
- **Fewer evaluations of tiny jobs, not more processes.** An evaluation takes 0.15 ms. Evaluating all of `fleet` every
  10 s would take 90 minutes. Jobs under 0.6 slots are evaluated every 240 s instead, which only makes the simulated
  controller slower than the real one. The first full run took 468 s on one core.

## Calibration

| Constant | First guess | From `bench` |
| --- | --- | --- |
| Fixed cost of an epoch in a stateful subtask | 0.1 ms | 2 ms |
| From the switch to its commit | one checkpoint interval | 0.4 s |
| Pause of a live rescale | 0.05 s | 0.02 s |
| Pause of a restart, without loading state | 0.7 s | 0.2 s |

Even the first guesses agreed on `day`: a saving of 47.2% against a measured 46.3%. The epoch cost matters only for
nearly idle subtasks: it moved the utilization of `guards` from 0.241 to 0.247, against a measured 0.259.

`ramp` first disagreed by 5 points: 27.5% simulated, 22.3% measured. Its real cost per record was 584 to 589 µs against
the model's 557, and each record rewrites 1 KB of state. Adding the state store's measured 11 µs per KB gave 25.1%. The
other 18 µs are unexplained, and were not fitted.

## Where it misled

The first real `day` held its size for a minute while overloaded, and the first real `slow-sink` used twice the static
node count. The same policy passed both in simulation, whose counters grow smoothly and whose sinks are throttled
evenly. Check a change to the policy on `bench` too.

## Faults and saturation

The model paused a job for half a checkpoint interval and the whole download, let workers reach 98% plus their epoch cost, and moved state for free.
Now a rollback returns the uncommitted events to the source, rows load before the restart and values after it, each stage waits for its
slowest worker, and `transfer-model.md` applies.

| Saturation | `backlog`, seconds over (measured: 24.6) |
| --- | --- |
| 0.92, as on VMs with a tunnelled network | 27.5 |
| 0.95, the lower of two pinned hosts (kept) | 24.7 |

Applying that limit to a node's total as well made 60 small jobs late for 11% of a day. It was measured for a worker, so nodes keep all their slots.

## Against real faults

The last row compares commits 15 minutes apart. The others use the final source.

| Lost node in | Measured, seconds over | Simulated | Within 1.5 times or 5 s |
| --- | --- | --- | --- |
| `wide-steady`, 60 machines | 0.5 | 0 | Yes |
| The day at 3,000 subtasks and 0.9, during a switch | 77 | 5 | **No** |
| The same day, in falling traffic | 35 | 2 | **No** |
| `many-keys`, 16 one-core machines | 226 to 228, until the runs ended | 0 | **No** |
| `deep-faults-busy` without a spare node | 10.5, 47 and 72 | 70 to 84 | One run of three |

The causes were not isolated. At 3,000 subtasks the real job was late for 10% of the time even outside its faults, and a rescale took 4 to 8 s
where the model takes 2. Two of the three `many-keys` runs were already 21 and 29 s behind before the fault: those machines saturated at a
utilization of 0.76, with unequal processors and a tunnelled network on their only core. The model has neither. No constant was fitted to these runs.
