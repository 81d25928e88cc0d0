# Independent design review

## The weaknesses of a741d73

The review compared the code with nine known weaknesses of that commit. It used searches, counts, `vulture` and a duplicate search,
and read the control loop, the reconciler, provisioning and the recovery plan. It did not read the other modules line by line. Its
author also wrote the bounds and the pacing of epochs, which it therefore does not cover.

| Goal | Now | What remains |
| --- | --- | --- |
| One reconciler | Every move of the control loop passes through `reconcile_moves` and one objective. The policy, the scheduler, the prefetch, recovery and the simulator share `graph/transfer.py` | 14 places still propose moves, and the reconciler branches on their cause. `control/` and `scheduler/` grew from 3,306 to 3,678 lines, although their numeric constants fell from 64 to 59. The estimate was 600 lines and 25 constants fewer |
| Named states | `coordinator/attempt_phases.py` replaces the flags of `Attempt` | |
| Each piece of logic once | One `compute_backoff_s`. `work_comparison.py` passes load factors instead of writing counters back | The policy, the coalescing of samples, Flink's rules, the speed estimate, the coordinator and the Flink backend still subtract counters, each over its own interval. Recovery passes busy slots as `reserved_slots`, that is, at a utilization of 1 |
| A constant has one purpose | `SIMILAR_LOAD_RATIO` is gone | `autoscaler/` has 76 numeric constants, against 52. Two rules hold a node for a loss: a priced one in `autoscaler/spares.py`, and a threshold in `control/node_loss.py` |
| Files named after concepts | Allocations and agent health left `controller/nodes.py`. `StateStore` is split into access, steps and its life cycle | The largest file, `input_directory.py`, has 409 lines |
| A product without its test rig | See below | `time_scale` is in 11 files outside `scenario/`. Only tests and benchmarks call `SegmentCatalog.get_paths` |
| Standard terms | The listed names are gone. `Headroom` is only the policy's, and the only `Plan` is Flink's own | |
| A manual | The page about the wide job's runs is gone | About 28,800 words at the time of the review, against 27,400 |

`vulture` found no other unused code: its remaining reports were callbacks, public API, and fields that are serialized or unpacked. The
duplicate search found 10 pairs, all alike in shape only.

### The test rig

| Hook | Now |
| --- | --- |
| Importing the package ran a function that an environment variable named | A `sitecustomize` under `scenario/bench`, which only `bench` and tests put on `PYTHONPATH`. It also runs any `sitecustomize` that it hides |
| `JobContext.filter_metrics` | The synthetic job wraps the worker's meter. A preload could not, since `bench` also runs on clusters that it did not start |
| Random failures in the local provider, with a seed in its configuration | A wrapper in `scenario/bench/provisioning.py` |
| `ManifestLog.take_over` | `tests/support/manifest_log.py` |

# The earlier review, against b37c352

It compared each replaced test with its predecessor, and read `checkpoint/`, `engine/state/` and `engine/connectors/` for data loss.

## A field removed under 0.1

Release 0.1 skipped stored fields that the state class no longer declared. The new codec refuses to read a value in
part, so such a job failed after the upgrade, although its code had not changed. `--drop-state` could not help
directly, because it accepts only a field that the previous code declares.

| Option | Result |
| --- | --- |
| Document two submissions: declare the field, then drop it | The job stops at an unpredictable time, when an old key is next read |
| Always skip undeclared fields | Loses data silently when a class in an installed module changes |
| Skip them only in values that 0.1 wrote | Chosen |

A program of 0.1 decodes with `"*"` as its first dropped path. Values already record how many dropped paths were
applied, so later values are checked as before. It costs 4 bytes per value with a class, in those jobs only, and one
slow decode per key. If `submit` cannot load the previous code, the types are not compared, and `"*"` is withdrawn.
One case cannot be told from an old removal: a field removed from an installed module while a key still has its value
from 0.1. That field is dropped, as in 0.1.

A rollback to code of 0.1 has no schema to compare either. It ignored `--drop-state`, and now applies it. Without the
option, the job fails and names the field.

## Replaced tests

| Test | Finding | Action |
| --- | --- | --- |
| Compaction peak | Limit raised from 8 to 16 deltas; measured 7.6 | 8 again |
| Rows per key | 3.5 to 5.1, as the ratio went from 2.4 to 4; measured 4.01 | 4.5 |
| Former owners' segments | 50 to 160 checkpoints; measured 96 | 120 |
| Restore of one key group | 0.2 to 0.5 of a segment that was mostly header | 0.2, with ten times the keys |
| Local disk use | The default garbage ratio was patched out | A case with the default |
| Hedging | Nothing checked the delay against the latency | Added |
| File rotation | Lost: appends after a rename, finishing once across restarts, an older file with the same start | Added |
| Recovery | Lost: two subtasks on the lost node | Added |
| Garbage collection | A duplicate upload of committed output is no longer deleted | None: deliberate and documented. It costs space, not data |
| Policy | Three cases were lost or weakened | Restored |
| Lag while the rate doubles | 0.3 s to 1 s; simulated 0.52 s | 0.55 s: the new policy is slower here |
| Utilization of a sublinear job | Tolerance 0.075 to 0.1 | 0.08 |

The others are as strict, or follow a deliberate change: the log model replaces the fence interleavings and their
removed-check tests, a worker does replace its stores after any error, and `/metrics` no longer limits its jobs.

## Suspicions that were wrong

These were checked by reading, not by tests.

- Garbage collection could take retained output of format 1 for uncommitted. Those snapshots already have
  `checkpoint_attempt`, and an earlier attempt counts as committed.
- With `start="latest"`, a crash could make an added Kafka partition an initial one. Its name and its start offset are
  committed in the same epoch.
- A background compaction could be collected before its commit, or be missed by a prefetch. Its bundle names the last
  epoch that may commit it, and a prefetch past its epoch has the same rows from deltas.
