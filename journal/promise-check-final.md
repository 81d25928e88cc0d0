# The final promise check of release 0.6

An independent check of ffe4fcf1, by a model that wrote none of the code. All figures are measured. The [method](promise-check-method.md), its limits and its workload were not changed, and no seed ran twice.

**None of the nine seeds passed;** [two later ones](#two-seeds-with-enough-cores), with enough cores, did. No run showed a wrong, repeated or reordered record, or one that the store had lost. But 20 cores were too few: they were saturated throughout, so these runs say little about freshness and liveness.
In two seeds the oracle reports lost records, because readers died when the machine ran out of thread IDs.

| Seed | At once | CPU, median | Output records | Output checks | Liveness | Timing | Slowest catch-up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11001 | 4 | 97% | 4.1 million | Passed | 1 | 18 | `pipeline`, 285 s |
| 11002 | 4 | 96% | 4.6 million | Passed | 3 | 130 | `pipeline`, 403 s |
| 11003 | 4 | 96% | 4.9 million | Passed | 4 | 69 | `relay`, 527 s |
| 11004 | 4 | 96% | 4.2 million | Passed | 3 | 35 | `relay`, 431 s |
| 11005 | 3 to 5 | 96% | 3.8 million | Passed | 4 | 31 | `relay`, 299 s |
| 11006 | 3 to 5 | 96% | 3.8 million | **162,090 violations** | 6 | 38 | `pipeline`, 377 s |
| 11007 | 3 to 5 | 97% | 3.9 million | **128,141 violations** | 5 | 157 | `relay`, 276 s |
| 11008 | 2 to 5 | 95% | 4.5 million | Passed | 0 | 5 | `relay`, 77 s |
| 11009 | 2 to 5 | 95% | 3.8 million | Passed | 1 | 407 | `pipeline`, 123 s |

Each seed had 112 faults at 400 events/s: 1,008 in all, with 2,228 completed rescales and 62,954 shifts. P3 and P5 had no violation. A run with 20 power losses and 208,799 events had no violation.

The plan assumed 5 cores for a seed, and even three seeds saturated 20. A seed then took 15 to 25 minutes instead of 12, so the last five overlapped in order to reach 1,000 faults in the time.
That was a mistake. Give each seed its 8 cores.

## The records that are reported as lost

With five clusters, the machine reached its `pid_max` of 32,768 for about a minute. A worker had up to 196 threads. Seven `read --follow` processes ended with "can't start new thread",
and the oracle compares the lines that those printed. The error also hit four nodes and a controller.

| Seed | Output | Lines before the reader died | Lines of the final `read` | Expected |
| --- | --- | --- | --- | --- |
| 11006 | `pipeline/item-output` | 482,626 | 630,966 | 630,966. The PostgreSQL table has them, and each row equals the oracle's |
| 11006 | `catalog/lookup-output` | 301,737 | 315,483 | 315,483 |
| 11007 | `small-2/count-output` | 276,042 | 316,646 | 316,646 |
| 11007 | `pipeline/window-output` | 28,224 | 41,226 | Unknown, since it depends on which events were late. Its ratio to the events, 0.130, is that of the two seeds beside it (0.128 and 0.130) |

In each, the final `read` starts with exactly the reader's lines. Every violation of the output checks names one of these four outputs, or compares PostgreSQL with the first.
The recording keeps only checksums of a final `read`, so **the content of the last three tails was not verified**. The two dead readers of seed 11005 had printed everything, and a restore restarted that of seed 11009.

## Liveness and timing

| Violation | Count | Cause |
| --- | --- | --- |
| A job needed over 90 s to catch up, or to finish its backlog | 20 | The backlogs grew on saturated cores, and all were processed. `relay` also has the [moving slowdown](moving-slowdown.md). The two later seeds had none |
| A reader exited | 7 | The thread IDs |
| `status` understated the lag | 35 | Two episodes, of up to 22 and 54 s, are **a bug**, below. The other samples that were printed are of PostgreSQL or `relay`, are about 2 s too low, and were not traced |
| Gaps in output, of up to 52 s | 79 | Three episodes of seeds 11002, 11003 and 11007 had requests to MinIO that timed out while it had no fault. In 11001, `pipeline` waited 16 s for rows that the preceding failover had lost. In 11009, a paused zone was detected after 10 s, as documented for most nodes. The others were not traced |
| Aborted rescales | 4 | Those episodes: a new node's requests to MinIO got no reply |
| Late records (49), slow catch-ups (54), late readers (508), overstated freshness (161) | 772 | Not traced one by one. Those that were printed had a CPU utilization of 80% or more, and most over 95% |

**The bug:** a new controller has no earlier figure for a job. If the coordinator cannot read the job's log either, its summary has none, and `TrackedJob` counts from 0.
The job is shown as `stalled`, and the figure is right again once the log is read. No output is affected. The source was frozen, so the [manual](../docs/guarantees.md#freshness) states it.

## Two seeds with enough cores

Two new seeds then ran on the same commit, at the same rate, on 8 cores each. They were started by the author of the shifts, with the check unchanged, and no other seed was tried. The test suite used the machine's other 16 cores.

| Seed | CPU, median | Faults | Output records | Violations of correctness, liveness or timing | Slowest catch-up |
| --- | --- | --- | --- | --- | --- |
| 11101 | 68% | 112 | 3.5 million | None | `autoscaled`, 58 s |
| 11102 | 66% | 112 | 2.9 million | None | `catalog` and `ledger`, 2.2 s |

That supports saturation as the cause of most violations above, but does not trace them.

## Tests of the last changes

| Change | Test | Result |
| --- | --- | --- |
| Field expressions, and keyed output without a copy | 20 random chains of filters and maps on odd JSON values, before a function that changes its records and its earlier results | Equal to plain Python, with the number of dead letters, through 4 rescales and 4 killed agents |
| Cached inner pages | In the same job, maps of up to 26,000 elements and lists of 10,000, with failing calls | Equal to `dict` and `list` |
| Output format 4 | `JobSource` with 1, 5, 16 and 24 partitions, on mixed keys and columns. 9 of 63 parts had blocks | Each key's records are equal and in order |
| Loans to added subtasks through a rollback | 19 scale-ups with slowed downloads and 31 killed workers, with 153 resumed downloads | 129,700 records are equal. A first run, whose downloads ended before the kills, resumed none; its 85,940 records are equal too |
| Kafka's topic ID | 63 random histories on a real broker, with 194 re-creations, late replies, restarts and handovers | Nothing repeated, and nothing of a last topic missing |
| Bytecode and reference counts | The 94 tests of these paths on Python 3.12 and 3.14 | Passed |

The recovery that does not wait for a verdict was only read, and run in the seeds.

## Black-box cases

Only 271 of the 569 cases ran on ffe4fcf1, because they would have starved the seeds: those of values, operations and earlier bugs, nearly all of files, and 38 general ones. The groups for connectors, event time, interfaces and scaling did not run.
264 passed at once. Two more timed out on two saturated cores, and passed on free ones. The five that failed are among the [twelve of the previous run](promise-check-release.md#black-box-cases), which covered all 569 on earlier commits.

## Review of changed tests

Every hunk that removes a line of a test was read, from ba83287d to ffe4fcf1. No test was removed without a replacement.

| Changed | Finding |
| --- | --- |
| `late_job_gets_its_lost_workers_back_at_once` | **Eased, with a contract:** a late job of 200 subtasks now waits 30 s. A job of 66 has the former assertion, and all must be complete after 30 s, which is new. `docs/scheduling.md` still said "at once", and is corrected |
| Kafka: the re-created topic without a reply | Stricter. It was an expected failure. It delays the reply instead of replacing two methods, and asserts that nothing is read meanwhile |
| Kafka: the re-creation between two refreshes | Stricter: its timeout of 60 s is gone |
| Preemption | The same assertions, in a shared function |
| The expected failure for large state | Its former case passes as an ordinary test, and a larger rise fails instead |
| `new_destination_waits_for_a_decision` | It waits for the end of a publication before its fault. The assertions are unchanged |
| The idle job's polls | Twice the duration, for a documented interval of 60 instead of 30 s |
| A restart on a crowded node; the chained jobs; `JobSource`; the source chain | Stricter, or with more cases |
