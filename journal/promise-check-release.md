# The promise check and the black-box cases before release 0.6

An independent check of the changes since ba83287d. All figures are measured, on 6 cores that the other runs of this page shared. The [method](promise-check-method.md) was not changed.
**No run had a wrong, lost or repeated record, and no seed was free of timing violations.**

| Seed | Commit | Events/s | Faults | CPU, median | Correctness | Liveness | Timing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10401 | ba83287d | 400 | 112 | 69% | 0 of 3.2 million records | 0 | 15 |
| 10402 | 8d17a292 | 400 | Unfinished | Saturated | No verdict | A submission timed out | |
| 10403 | 4584758c | 300 | Unfinished | Saturated | No verdict | The same | |
| 10403 | b73c7e78 | 300 | 112 | 100% | 0 of 4.6 million | 2 | 233 |

Seeds 10402 and 10403 drew more of two rare faults: their weights rose by 110 for `interim-loan`, and by 40 for a wave of spot notices. The finished run had 5 and 15 of them.

| Violation | Cause | Outcome |
| --- | --- | --- |
| A job could not be submitted again after the loss of the metadata store | [Each retry restarted a slow read of the log](bugs/slow-log-after-lost-metadata.md) | Fixed. In the next run of seed 10403, the same job's submission took 10 s and succeeded |
| 10401: `status` understated the lag of `relay` by up to 2.6 s, in 13 samples | Two new Kafka partitions, which a source without `time` found only after up to 4.5 s | A poll that finds input now also finds them |
| 10401: one record of `relay` took 7.6 s, and its first catch-up was slow | The [moving slowdown](moving-slowdown.md) | Open. It did catch up after the faults, for the first time |
| 10403: `relay`, `pipeline` and `autoscaled` needed 473, 261 and 144 s to catch up, with 216 timing violations | Other runs saturated the cores for 15 of its 22 minutes | Not repeated on idle cores, so liveness is unverified after the two rare faults |
| 10403: `status` understated a lag by about 1.4 s, in 17 samples. The ten that were printed are of PostgreSQL, just after a failover | Probably as [before](promise-check-features.md#timing) | Open |

## Other runs

| Test | Result |
| --- | --- |
| `benchmarks.promise_check.preemption`, seeds 2 and 3 | 2.5 million records are right, through 55 preemptions and 40 faults. Seed 1 failed on the check's own assumption: two jobs with a load of 0.1 may share a slot. The load is now 0.6 |
| The 32 example queries, at b73c7e78 | 1.1 million rows equal DuckDB's, through 137 requested rescales, 23 killed workers and 15 killed coordinators |
| Power loss, seed 10401, at 5a8ca21d | 6 losses and 65,972 events without a violation |

## Black-box cases

All 569 ran, on ba83287d, 50919cfb or eead06e8, and 554 passed. Three more passed in a second run: two simulations had timed out on saturated cores, and one case had the port of a concurrent one.

| Failed case | Count | Account |
| --- | --- | --- |
| A failover to a replica without rows or cursors | 3 | The job [stalls with `--rewind lost_`](../docs/connectors/postgres.md#failovers-and-restores). One case printed the reason; the others have the same history |
| A timer beside a silent partition | 2 | Only the watermark fires timers, and the changelog has the upgrade step |
| Equal times in two partitions | 1 | Their order [depends on timing](../docs/jobs.md#replays) |
| A deleted file through a rescale | 1 | The job fails and names it |
| Freshness during a catch-up, without `time` | 1 | It showed 32 s for 10. That is the [documented upper bound](../docs/guarantees.md#freshness) |
| A lost log tail; late records of an unrelated window | 2 | [The cases are wrong](changed-tests.md) |
| A Flink source with a limited fetcher is scaled down once | 1 | A [documented limit](../docs/flink.md#limits) |
| With 2% of the calls at 1 s, a job went from 4 subtasks to 3, 2 and 3 | 1 | The known issue "A first scale-down can be undone". Two similar cases passed |

## Review of changed tests

Every hunk that removes a line of a test, scenario or check was read, from ba83287d to e4f2208b, with two earlier edits. The Kafka tests were changed by the reviewer, and so have no independent review.

| Changed | Finding |
| --- | --- |
| The model worker lets a kept loan move (01beb70b) | As strict for the new protocol. The holder is asserted at the switch instead, with two new assertions |
| The idle-jobs test waits for its recoveries (193d6aa7) | As strict. Its expected output is unchanged, and a crash may abort a rescale |
| The expected failure of a restart on a crowded node | Its replacement is stricter. But the known issue was deleted, although [no run shows that its 15 s are gone](mass-restarts.md). The entry on lost machines has it again |
| A late job of 200 subtasks no longer gets its two lost workers back at once | The [policy changed](replacement-cost.md). A job of 66 has the former assertion |
| The expected failure of a scale-up with large state has a steeper rise | Its former case now passes, and is asserted |
| Kafka: the expected failure of a re-created topic, and the timeout of 60 s beside it | The first passes, and now also asserts that nothing is read without the ID. The second is 1 s again |

The other changes follow a signature, or add cases.
