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

## Wide jobs on shared hosts

Measured loads exceeded the model's by 6% in `noisy-peak` and 7% in a tenth of the largest job. The excess stayed at a fifth of the rate, and was largest in wide groups, so it is a cost of each epoch:
0.5 ms for each subtask of the group, up to 12. A rescale also waits one transit of a checkpoint for the state's size, and four for the shifts that fill added subtasks. The controller's withdrawals now take effect.

| `noisy-peak` | Measured, five runs on idle hosts, from column 0 | Simulated before | Now, from columns 0, 20 and 40 |
| --- | --- | --- | --- |
| Node seconds | 10,119 to 10,811 | 10,005 | 10,817; 10,920; 10,851 |
| Seconds over the target | 0 to 30 | 0 | 8; 20; 7 |
| Most seconds behind | 4.9 to 9.2 | 4.9 | 7.4; 8.1; 7.0 |
| The large scale-up | 23 to 33 s | 5 s | 16 s |

The constants were fitted to that scenario. Column 20 was measured afterwards: 10,841 node seconds, 25 s over, and 12.3 s behind. On VMs, busy workers loaded 13 to 16 MB/s, which is a `transfer_cpu_factor` of 4 to 6.

**The additions are not applied everywhere.** Equal machines probably have the same cost, but were not measured at this width, and it would put `largest-job-auto` over its limit.
With `host_pause_s`, which was fitted without them, they remove the simulated gain of [leaving stragglers](straggler-nodes.md) in one run of 120 s. So that gain depends on short moves, and is unconfirmed.
Planning time is not modelled, and the runs on VMs were not replayed with their own speeds.
