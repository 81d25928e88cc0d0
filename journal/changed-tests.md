# Review of the tests that changed after 0.4.0

A reviewer who wrote none of the changes read every hunk that removes a line from a test, benchmark, scenario or checker, from 095fb75 to 9920fe1.

| Test | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `checker/sequential.py`, `random_jobs.py`: branches | Yes: sorting by a union's input first reordered a key's records | It was not: both call the engine's `compute_branch_ranks`, and would repeat its errors. **Added** `test_branch_ranks.py`, which checks the ranks against an enumeration of paths. The import remains, and the checker's import rule does not list that module |
| `random_jobs.py`, `test_replay.py`: timers | Yes: a timer fired between results of its own time, and its output could precede its key's earlier output | Yes, output is still compared exactly. With `max_delay_s=0`, the manual's "or more past it" still reads as the old rule for such results |
| `test_replay.py`: sorting, and unordered operators | No | Undoing the time merges restored both, with their seeds |
| `test_slot_quota_limits_the_reservation` | Yes: it required a rescale of a job whose load of 11 slots fits the quota of 12 | Yes, the count is exact and the quota holds. **Added** that this job does not lag |
| `test_full_cluster_serves_the_bottleneck_first` | Yes: it required saturated groups where a larger size keeps up | Yes. Its assertions stay at a higher rate, and the old rate has an exact test of its own |
| `test_schema.py` | Yes: it accepted two changes that alter stored values | Yes. **Restored** the case of a class that becomes `Any`, as a refusal |
| `test_idleness.py` | No, only its harness changed | Stricter: the same assertions also run through rollbacks and handovers |
| `test_event_order.py` | Yes: a rotation made a lagging series count as new, though a series must behave as one file | Stricter: every step is compared, with and without a rotation |
| `test_postgres_failover.py` | No, its harness gained receipts | All output had moved to objects, so none was repeated from a manifest. **Restored** for a replica without output |
| `test_kafka_logs.py` | No, the field changed | Stricter: it also asserts that the watermark holds under an idle rule |
| `test_source.py`: unavailable partition | Yes: it required the merge to overtake that partition at once | Stricter: both sides of each timeout |
| `test_unfinished_file_that_a_new_reader_cannot_find_is_an_error` | Yes, for a rescale whose former owner still has the file open | Yes. The error is still required without that owner, and every record with it |
| `test_bundler.py` | Yes: state in an output bundle made that bundle's loss fatal | Yes |
| Flink's request count | No: the checkpoint configuration is one more request | Yes, it is exact |
| `conftest.py` | It allowed no expected failure | Skips still fail, as does an expected failure without a known issue |
| An independent check, eventtime N7a | Yes: it forbade late records in the second window, whose other input runs while this one is silent for 16 s, with `idle_timeout_s=10` | For the window under test, yes. It also ignores the second window in its control, needlessly. `test_outage_of_an_operator_does_not_depend_on_the_sources_of_another` asserts both watermarks |

The other changes follow a signature, extend a harness or add cases. Two cases that are newer than 0.4.0 became expected failures when their
fixes were undone: six-digit months in `test_file_order.py`, and a leaderless start at `latest` in `test_kafka.py`.

Undoing the time merges removed a helper of `tests/known_issues/test_order.py`, whose expected failures then hid an `AttributeError`.
The helper is restored, and only an `AssertionError` is expected.
