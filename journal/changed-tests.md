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

## After 85c4b5f

Another reviewer who wrote none of the changes compared the test names, and read every hunk that removes a line. No scenario changed.

| Test | Was the change justified? | Is the new one as strict? |
| --- | --- | --- |
| `test_concatenation_with_unknown_records_is_reported` | No longer: it was replaced for a fix that was undone | No, nothing checked the warning for an unread end. **Restored**; it passes |
| `test_operators_whose_input_order_depends_on_timing_are_found` | Yes: in-band watermarks replace that warning | Yes. `test_only_operators_above_an_unordered_input_have_in_band_watermarks` has the same three jobs, and its file asserts the order itself |
| `test_savepoint_survives_a_coordinator_that_starts_with_a_wrong_clock` | Yes: it bypassed the entry builder, which sets the expiry time | Stricter: `test_savepoint_survives_a_clock_that_is_ahead_for_minutes` also restores it |
| `test_indirect_key_change_is_detected` | Yes. `schema_property` was no bug: `schema` only validates, so `event.key` raises in both versions | Yes, the other two cases are unchanged in `test_key_edits.py` |
| 19 expected failures that moved beside their modules, and six-digit months | Yes, they pass | Yes, with equal or more assertions |
| Of those, the re-created topic and the damaged version byte | Partly: their known issues were removed, but a transaction marker at the last read offset, or a term of 0.4, still shows each | **Added** two expected failures and their known issues |
| Expected failures with a narrower input: rewind, moved file, lost rows, disk, quota, shared state, split line, numbered log, leader, watermarks, throttling, flush | Yes | Yes, each former input has a passing test |
| `test_generation_that_a_mirror_receives_late_is_not_overtaken` | Yes: a timeout of 0 allowed no wait | Yes, it fails equally with either timeout |
| `test_only_key_groups_with_several_records_count_as_large` | Yes: it took a report without busy time | Yes, and it times out if none has any |
| Timeouts of three simulations, from 20 to 60 minutes | Yes: they guard against hangs | Yes, all asserted limits are in virtual time |
| The promise check's `follower.py` | Yes: printed records counted as lost | Yes. It skips only printed lines in a gap that `read` reported, and checks their age |
| An independent check, `test_playback_upgrade[rollback]` | Yes: an unchanged file was a second version only with the undone time merges, so it fails on 85c4b5f too | Yes. The copy appends a comment, keeps the assertions, and passes |
| An independent check, `test_lost_log_tail[lost_entries]` | Yes: it accepts a reported loss, but raised when `read` reported it first | Stricter. The copy accepts only that error, still requires the status, and compares every read. It passes, and fails on 0.4.0 |
| An independent check, at most 18 nodes in `node-shortage.toml` | Yes: 18 nodes need over 60 s for its backlog of 7.2 million records, and the manual promises a size for 25 s, at up to three times the steady 14 nodes | The limit that follows is 42 nodes; the peak is 41 |

The other changes follow a signature, extend a harness or add cases. Run without its mark, each expected failure shows its known issue.

## After f3540be0

Each change was judged by the independent check that retested its commit. No test was removed.

| Test | Was the change justified? | Is the new one as strict? |
| --- | --- | --- |
| The tests' kubelet | Yes | Yes, but a wrong secret name now shows as a timeout |
| The barrier of the two tests of upsert deadlocks | Yes: shared rows are now written serially | Yes. Disjoint rows must still be written in parallel |
| `test_deadlock_of_two_jobs_does_not_block_a_third_job`, from 3 to 20 s | Yes | Yes, that is below the statement timeout of 40 s |
| `test_repair_needs_no_job_record` | Yes: its mock raises what the client does | Stricter |
| `test_epochs_grow_within_a_minute_of_the_last_unrelated_kill` | Partly: the bug remains where OOM kills cannot be ruled out | **Added** that case as an expected failure, with its known issue |
| Two tests of a first generation, which now record a submission | Yes | They keep their assertions. Of the cases without that record, only `copytruncate` has an expected failure |
| Four new cases of a stalled append that became expected failures | Yes: their fix fired a timer early | No. They are a known issue |
| `test_job_with_a_cache_does_not_stay_undersized_after_its_first_scale_down`, which names another known issue | Yes, but that entry understated the effect, and is **corrected** | Yes, it is unchanged |
| `test_retry_with_other_values_in_every_attempt_completes_the_part`, an expected failure again | Yes: a stall replaces a silent loss | It is unchanged |
| The new `test_post_init_does_not_change_a_struct_again`, now an expected failure | Partly: its fix failed other jobs, but the undo resets attributes | No. The passing test checks only fields; the rest is a known issue |
| An independent check, the oracle of random graphs | Mostly: it had the orders of N8 and K6, and failed 12 of 20 seeds | Yes. Below `sort_by_time` without a delay it must use the larger of the time less 1 ms and the watermark |

The other expected failures moved beside their modules with their assertions.

## After 8d4e04fb

Each change was judged by the independent check that retested its commit.

| Test | Was the change justified? | Is the new one as strict? |
| --- | --- | --- |
| The expected failures of 53abaaf7 and 326a0f36 | Yes: their fixes were undone | Their assertions are unchanged |
| `test_calls_for_disjoint_key_groups_run_concurrently`, from 3 to 30 s | Yes | Yes: serial calls still fail it |
| `test_downtime_counts_after_it_is_confirmed` | Yes: downtime implies a restart | Yes, and a running collector has new tests |
| `test_job_moves_if_the_request_precedes_the_report_of_its_stall` | Yes | No: it sends the second request itself. **Added** `test_drain_repeats_a_rescale_that_a_stall_aborted` |
| The two tests of an idle parent table | Yes | Stricter: they use PostgreSQL, and check rows and dead letters |
| `test_returning_sink_publishes_the_lost_rows_of_release_0_4` | Yes: it now has the server row that 0.4 writes | It asserts more, but not for a database without that row |
| `test_file_does_not_continue_in_an_omitted_log_with_its_header` | Its directory equals that after a lossy `copytruncate`, which must be reported | **No:** it now expects a warning that is false in its case. The README lists that warning |
| `test_deep_result_fails_the_job_by_default` | Yes | Yes: it accepts Python 3.14's wording too |
| `test_schedule_has_its_capacity_once_a_bound_is_removed`, new and now an expected failure | Yes: its fix made jobs oscillate | It is unchanged |
| The new tests of msgspec's version | Yes | Slightly looser than their first form: they only exclude versions |
| The new tests of four undone fixes for values, and of an undone rewind, now expected failures | Yes | Their assertions are unchanged |
| An independent check, the oracle of random graphs | Yes: it lost the order of emission among a timer's or sort's records of one time, which the manual promises | Yes: no comparison is loosened |
