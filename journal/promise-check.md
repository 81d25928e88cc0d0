# The independent promise check

## Problem

`bench` checks synthetic jobs against a sequential run that replays the engine's own cuts, and its faults come one at
a time. That leaves out what users touch (file input, per-record state, timers, external sinks, `read`, manual
rescales, upgrades) and every overlap of faults. `benchmarks/promise_check` was written from the design and the docs,
by a model that had written none of the system. [Guarantees](../docs/guarantees.md#promise-check) lists its checks.

## The oracle

| Option | Verdict |
| --- | --- |
| Replay the cuts in the manifests | Rejected: it trusts the log that is under test |
| Compare final aggregates | Rejected: misses reordering, and errors that cancel out |
| A digest chain per key | Chosen |

Keys that occur in one partition have exactly one correct output. For re-keyed records, any interleaving of partitions
is correct, so the oracle checks the set and the order per partition, and replays the observed order to check state.

To see that it can fail, it ran with 12 faults against two deliberately broken copies:

| Defect | Reported |
| --- | --- |
| The PostgreSQL sink ignores its cursor | 299 duplicated rows, 89 out of order |
| A rollback ignores the undo log | 813 wrong records, 270 events twice in a window or timer |

`tests/benchmarks/test_promise_check.py` does the same for each kind of violation on a small recording.

## Findings

| Symptom | Cause | Fix |
| --- | --- | --- |
| P5: 105 MB of state on a 101 MB disk, in 2 of 7 runs | After a failover or a switch, a manual rescale carried a size of 0 or 83 MB, which agents then reserved | The coordinator reserves at least its own measurement, and ignores sizes from an uncommitted generation |
| P5: 96% of a job's key groups on one node, 0.1% over its disk | Balancing by load let a subtask hold 256 MiB whatever it had reserved, and any amount in a recovery | Both allow 1.15 equal shares, or a tenth of the smallest disk up to 256 MiB |
| A job stayed `failing` for good after a node loss | Two subtasks on one slot reserved more than the recovery had planned. The node refused, but had only surviving workers, so nothing was moved | Reservations follow the scheduler's shares. A second refusal moves everything, and the controller is told if nothing has room |
| P3: the API showed a parallelism outside the bounds beside it, in 5 of 5 runs | Bounds came from the job record and parallelism from the summary. The log was right | Summaries carry the committed bounds |
| A scale-down that fitted nowhere became a request for the old placement, with wrong loads | The overcommit path kept the surplus subtasks | It drops them |
| Running jobs were `pending` after a controller failover | No summary had arrived yet | They are `unknown` |

Each fix has a regression test.

## Mistakes in the check itself

- It required source order across a key's windows. An out-of-order event can join an earlier window that is still
  open, so that is not promised. It now requires order within each window, ascending windows and the right window.
- It measured P4 while the autoscaled job still had a backlog, in a cluster whose slots were all held by paused jobs
  (13.9 s; the scale-up was refused, with that reason). It now switches those jobs to advisory mode after the faults,
  and requires all jobs to catch up within 90 s before it measures. A paused job does keep slots that it does not use.
- It judged that by the age of the oldest unread event. When the producer itself stalled for 2 s and then wrote about
  600 events at once, a job that was still draining the backlog of a fault seemed to have caught up (6.0 s, with a
  commit every second at full capacity). The same 3 s are now counted in events.
- A job that the client had cancelled 3 s earlier had no backlog yet, so its restart counted as steady load (8.2 s, of
  which 7 s were a wait for nodes that was not examined further). Every job must now also commit input from after the
  last request.
- gRPC's fork handlers aborted the harness's restart of PostgreSQL. They are now off, in the cluster's processes too.
  4,940 process starts under uvloop, as in the controller, did not fail with them on.
- P4 also fails, at 6 to 7 s, when the machine's load average is five times its core count. The limit was left as it is.

## Runs

| Faults | During a rescale | Result |
| --- | --- | --- |
| 300 | 171 | The stuck job, the API's bounds, and the first two mistakes above |
| 630 | 392 | P5 |
| 1,008 | 654 | The third mistake, in one of nine runs |
| 672 | 491 | Nothing |
| 1,040 | 736 | Nothing, but gRPC ended 3 of 16 runs (seeds 200 to 215, as below) |
| 1,200 | 870 | The second P5 defect and the fourth mistake; one run could not bind PostgreSQL's port |
| 1,280 | 909 | Nothing, at commit `8142cd3` |

A seed fixes the random draws but not the timing, so a repeated seed does not replay a failure.
