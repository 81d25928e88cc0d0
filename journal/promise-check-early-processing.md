# The promise check after early processing, warm copies and continued loans

An independent check of the changes since 89097195. All figures are measured. The [method](promise-check-method.md) is described separately, and was not changed.
**No run had a wrong, lost or repeated record, and none passed:** all three failed on liveness. They shared their 8 cores with other work, and each overlapped with a run of the whole test suite.

| Seed | Commit | Events/s | Faults | Shifts | CPU, median | Correctness | Liveness | Timing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9301 | def6416e | 700 | 112 | 6,349 | 99% | 0 of 6.7 million records | 2 | 15 |
| 9302 | 53fadb12 | 400 | 112 | 8,173 | 97% | 0 of 3.9 million | 3 | 11 |
| 9303 | a0ae7419 | 400 | 112 | 7,741 | 78% | 0 of 3.7 million | 2 | 1 |

The rates are those of the [previous check](promise-check-features.md), below the default of 1,000. The last two commits have both rules against a [moving slowdown](moving-slowdown.md).
c82553b9 then removed one of them, and no seed has run since.

## Liveness

| Seed | Late job | Observation |
| --- | --- | --- |
| 9301 | `relay` | It fell behind before any fault. After the faults, `pipeline`, `catalog` and `autoscaled` also took 136 to 251 s to catch up, on saturated cores |
| 9302 | `relay` | With 3 subtasks, it processed 160 to 370 records/s for 300 s, and 420 to 575 once the CPU was below 80%. Its highest load was mostly under 0.8, so latency bounded it. `pipeline` took 249 s |
| 9303 | `relay` | With 2 subtasks, it processed 410 to 600 records/s, even at a CPU utilization of 36%. That is too slow for the 228 s by which the faults left it behind. All other jobs caught up within 71 s |

## Timing

| Violation | Seed: count | Cause |
| --- | --- | --- |
| `autoscaled`: a record took 5.1 or 5.2 s | 9302: 1; 9303: 1 | It starts with one subtask at a utilization of 1.3 to 1.4. The policy decided 7 to 8 s after the submission, and the record arrived 3 to 4 s later. The previous check did not show this; the two policies were not compared |
| `relay`: `status` understated the lag by up to 2.6 s | 9302: 8 | One episode, which began 2 s after a new Kafka partition. `status` cannot count an unknown one |
| Catch-ups, and gaps up to 0.3 s over their limit | 9301: 6; 9302: 2 | Three of `relay`. The others were at a CPU utilization of 96% or more, and were not traced further |
| `read` was 65 s behind the log | 9301: 1 | After a restore, it had just printed 300,000 old lines again |
| `read` was up to 5.5 s behind the log, or `status` 1.1 s too low | 9301: 8 | At a CPU utilization of 99% or more; not traced further |

## Tests of the new mechanisms

One job had 17 stateful operators: patched values with dead letters, a chained keyed operator, a batch function that reuses its array, both collections, timers, processing timers, expiry,
`sort_by_time`, every kind of window, a join and a table. Its filter kept its records, and its map returned a shared list that a later function changed.
Shifts were random, and two thirds of the transfers waited 0.3 or 1 s. Of the warm copies, 15% failed with a full disk, and 15% were truncated and overwritten.

| Test | Result |
| --- | --- |
| That job against a plain Python reference, with two seeds. The first lacks the table and the processing timers | 604,481 rows are equal, through 33 killed workers, 3 killed coordinators and 40 requested rescales. It had 1,169 early tasks, 667 reads from warm copies and 456 restores of a store with continued loans |
| The 9 `telemetry` queries, with the same delays and damage | 384,871 rows equal DuckDB's |
| The 23 `nexmark` queries, likewise | 343,386 rows equal DuckDB's. A first run with twice the input, on overloaded cores, was still progressing at its timeout of 500 s, and gave no verdict |
| 36 small jobs, 30 of them on one node, with output both below and above the limit for a log entry | Logs and files are exact, through 21 killed workers, 4 killed coordinators, 7 paused agents and a killed one |
| 60,000 random JSON lines, decoded whole and by field | They differ only for a number out of range in a skipped field, as documented |
| Power loss, seed 9312, at b3897f07 | 8 losses and 73,669 events without a violation |

Operators with an in-band watermark never start early, so those runs cover only their shifts. Preemption was not tested.

| Found by reading | Outcome |
| --- | --- |
| A combined window counted its records after its functions had consumed them. An epoch without late records counted only its partial states, so the late share was overstated, which can mark a job unhealthy | Fixed, with a test. No output was affected |
| A table that starts early broadcasts the changes of later epochs of the same checkpoint, and may expire versions as early | Unchanged. A longer epoch has the same effect, and a lookup is promised only the latest row that the job has read |

## Review of changed tests

No test that passed at 89097195 was removed without a replacement. The changes up to a0ae7419 were reviewed, and those of the moving slowdown up to c82553b9.

| Changed | Finding |
| --- | --- |
| Five [expected failures](known-issue-review.md#tests-that-changed) became contracts | The manual states each. The behaviour is unchanged, and only the key comparison still has a test of it |
| A key comparison's case with `zip(r, ...)` | Stricter for wrong answers, but it refuses an upgrade that was accepted |
| The simulated worker lets a kept loan move | As strict for the new protocol: the switch still asserts its holder |
| Coverage of rare shifts and of early processing | As strict. All former seeds still check the output |
| `topic_that_is_recreated_between_two_refreshes_is_read_once` waits 60 s for a reply in its empty case | **Eased, with a contract.** After a slower reply than 1 s, [the first messages can be read twice](../docs/connectors/kafka-source.md). That is a repetition, and the known issues do not list it |
| `each_operator_keeps_its_own_metrics` | It asserts 0.1 s for one operator, instead of any time for each. The counts are still compared |
| The example queries accept a back-off after the test's own kills | Any other failure still fails them |
| Two tests of `variation` have 0.8 times their figures | They follow its new definition, with equal tolerances |
| The first read of a download | Stricter: the bound of 2.1 s is back |
