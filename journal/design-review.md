# Independent design review

The review compared the code with b37c352, against seven known weaknesses of that commit. It also compared each
replaced test with its predecessor, and read `checkpoint/`, `engine/state/` and `engine/connectors/` for data loss.

## The seven weaknesses

| Goal | Now | What remains |
| --- | --- | --- |
| Named states, one transition table | `coordinator/states.py` and `transitions.py`. `Rescale` assigns no field of `Attempt` | `controller/autoscaling.py` assigns three fields of a tracked job, and `leader.py` the spare pool's sizer |
| Observe, then act | No other file assigns a field of `ManagedJob`, and an outcome is stored beside its decision | `flink/job.py`, `advisor.py` and `fitting.py` replace the decision with a modified copy |
| Files named after concepts | `JobModel` is gone. The source reader (451 lines) was split into reading, event times and position checks | 18 modules name `JobContext`; 12 used it before. `StateStore` has access, restore and handover in 388 lines |
| Each piece of logic once | One bottleneck-first fit. The simulator calls the scheduler's recovery and admission. A duplicate search of the package found only declarations | The policy, the coordinator, the node speed estimate and the Flink backend each subtract counters. The disk limit 0.92 is in `graph/fitting.py` and `disk_quota.py` |
| A product without its test rig | Partitions and request counts are wrappers in `scenario/bench`. The control loop receives durations | `time_scale` is in 8 product files (21 before), apart from the simulation and report code: two flags, their configuration, the conversion, the node back-off and the Flink advisor |
| Standard terms | The listed names are gone, and there is a glossary | Some methods are a single verb (`configure`, `abort`) |
| A manual | Not part of this review | |

Field writes were found by listing every assignment to an attribute of an object other than `self`. That misses
changes to a shared container. After the change of the control loop's durations, the simulated report of `ramp.toml`
was byte-identical.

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
