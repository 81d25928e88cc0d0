# Tests that contracts replaced

Each row has removed test functions, without `test_`. *New* names a test in the file that the section gives. Expected failures are marked (x).

## The file source: [a file is its content](../docs/connectors/json-lines.md#a-file-is-its-content)

New tests are in `tests/connectors/test_file_contract.py`. `test_random_rotations.py` and `tests/compatibility/test_file_positions.py` are new too.

| Removed | Replacement or contract |
| --- | --- |
| `generations_with_equal_content_are_read`, `equal_generations_are_not_read_again_from_a_copy_without_times`, `new_file_that_repeats_its_rotated_predecessor_is_reported`, `new_file_with_the_content_of_a_deleted_one_is_read_whole_and_reported`, `batch_that_equals_the_one_before_its_predecessor_is_read`, `change_of_permissions_does_not_make_a_successor_a_longer_copy`, `longer_copy_is_continued_after_a_chmod_of_its_backup`, `small_file_with_a_copied_backup_continues_in_its_longer_copy`, `listed_temporary_file_is_continued_after_a_restart`, `listed_temporary_file_with_a_process_id_is_continued_by_a_later_replacement`, `longer_copy_with_a_dated_backup_is_continued` (x), `longer_copy_whose_write_exceeds_the_timeout_is_continued` (x), `file_with_only_a_header_does_not_continue_in_its_successor` (x) | Refused: `successor_that_starts_with_all_of_its_predecessor_is_refused`, `successor_of_a_header_is_a_new_file` |
| `longer_copy_with_a_dated_or_moved_backup_is_continued` | Dated backups are refused, as above. Moved ones: `longer_copy_with_a_moved_backup_is_continued` |
| `equal_file_that_follows_a_moved_one_at_once_is_new`, `generation_that_equals_its_expired_predecessor_is_read` (x), `compressed_generation_that_equals_its_predecessor_is_read` (x), `batch_with_the_bytes_and_the_inode_of_an_overwritten_backup_is_read` (x) | **Precondition, not detected:** the files of a log differ. Such a file is a copy. It is refused only if a listing saw its predecessor rotated or removed |
| `second_writer_with_an_equal_header_gets_its_own_partition`, `mirrored_log_of_a_second_writer_gets_its_own_partition`, `mirrored_log_of_a_second_writer_with_a_long_header_gets_its_own_partition` (x) | `numbered_file_that_starts_with_all_of_a_current_one_is_refused`, which also reads it with `header_line_count` |
| `omitted_archive_of_another_log_with_the_same_header_is_not_read`, `omitted_log_with_the_same_header_and_a_writer_is_not_reported`, `omitted_log_with_the_header_of_a_submitted_file_is_not_read` | **Precondition, not detected:** only generations have rotated names |
| `edited_file_that_is_read_again_is_reported`, `edited_file_whose_backup_remains_is_reported`, `status_batches_with_unchanged_rows_are_not_reported` (x) | `edited_copy_that_replaces_a_file_is_refused`. A file that only lacks its last lines is a copy |
| `edited_archive_is_reported_and_not_read`, `archive_that_is_edited_anywhere_is_reported_and_not_read`, `edited_archive_beside_its_original_is_not_read`, `edited_archive_that_predates_the_current_file_is_not_read`, `archive_in_which_every_line_is_edited_is_not_read` (x), `archive_with_an_edited_start_is_not_read` (x) | `edited_archive_is_refused` |
| `edited_archive_that_is_rotated_during_a_stop_is_not_read` (x) | **Precondition, not detected:** archives are not rewritten |
| `concatenation_of_read_files_is_not_read`, `concatenation_with_unknown_records_is_reported`, `concatenation_with_unknown_records_before_known_ones_is_reported`, `unread_member_of_a_concatenation_is_read_once`, `first_member_does_not_continue_in_a_concatenation_after_a_rescale`, `unread_end_of_a_concatenation_is_read` (x) | `concatenation_of_read_files_is_refused` |
| `generation_that_a_mirror_receives_late_is_not_overtaken` (x), `unread_generations_of_a_mirror_without_times_are_read_in_order` (x) | `successor_waits_for_a_generation_that_a_mirror_transfers_after_it`, `generation_that_arrives_after_its_successor_was_read_is_refused`. **Precondition:** a mirror keeps times. Its first rotation can still be overtaken |
| `plain_generation_that_has_two_names_during_a_transfer_is_read_once` (x), `replacements_through_numbered_temporary_files_are_not_reported` (x), `archive_beside_a_plain_file_with_its_long_header_is_read` (x), `new_attempt_does_not_continue_in_an_omitted_log_with_the_same_header` (x), `deletion_of_a_longer_copy_that_was_read_is_not_reported` (x) | Fixed: `second_copy_of_a_generation_is_not_read_even_after_the_first_expires`, `replacements_through_numbered_temporary_files_are_continued`, the same name, `header_does_not_continue_in_an_omitted_log_after_a_restart`, the same name |
| `header_does_not_hide_the_first_copytruncate_to_an_omitted_name` (x), `numbered_copy_of_an_empty_submitted_file_is_in_its_series` (x) | Numbered names join a series once its records were found under one. `omitted_file_that_may_continue_a_header_is_reported` checks the warning |
| `unrecorded_file_that_is_copied_and_truncated_before_the_first_listing_is_read`, `unrecorded_file_that_is_rotated_and_copied_before_the_first_listing_is_read` (x) | [Where a job starts](../docs/connectors/json-lines.md#where-a-job-starts) |
| `omitted_archive_of_a_header_is_reported_before_the_successor_has_records` | It is now read: `omitted_archive_of_a_header_is_read_before_the_successor_has_records` |
| `search_for_omitted_copies_is_linear_in_the_file_count` | That search no longer exists |

## The file source: [files stay until they are committed](../docs/connectors/json-lines.md#what-writers-must-do)

| Removed | Replacement or contract |
| --- | --- |
| `deleted_file_is_read_to_its_end_across_rescales`, `deleted_file_is_read_after_its_worker_exits`, `deleted_file_is_readable_until_its_timeout`, `deleted_file_is_read_after_a_rescale_by_restart` (x), `job_resumes_after_a_stop_during_the_replacement_of_a_file_with_a_half_written_line` (x) | Refused: `removed_file_needs_its_worker_only_while_it_has_unread_records` |
| `append_to_a_deleted_file_that_has_a_successor_is_reported_after_a_stop` (x) | Fixed: `deleted_file_that_a_writer_has_open_is_an_error_for_the_next_worker` |
| `job_continues_after_its_directory_is_removed_and_created` | `directory_that_is_removed_and_created_needs_its_files_or_skip_deleted` |
| `appends_to_a_moved_and_finished_file_are_read`, `empty_file_that_is_filled_and_moved_away_is_reported`, `file_that_is_created_and_moved_away_while_the_job_is_stopped_is_reported_once`, `recurring_temporary_files_give_no_warning`, `generation_that_joined_its_moved_predecessor_while_the_job_was_stopped_is_reported` | **Precondition, no longer detected:** a file stays in the directory until it is committed |
| `split_line_of_a_second_writer_waits_without_a_lease` (x) | Writers append whole lines. The result is dead letters |

Tests that kept their names and changed:

| Test | Change |
| --- | --- |
| `generations_with_an_equal_header_are_read`, `submitted_header_shows_which_omitted_names_are_generations`, `finished_file_with_only_a_header_does_not_hide_a_compressed_generation`, `new_log_with_the_header_of_a_deleted_one_is_read_while_it_is_open`, `copy_of_the_directory_without_times_reads_only_the_unread_generations`, `decompressed_copy_is_not_identified_by_the_inode_that_it_reuses` | A file with only a header is a copy until it has a record. The first also sets `header_line_count` |
| `mirror_of_a_rotated_log_is_read_once`, `mirrored_archive_that_is_listed_beside_its_original_is_read`, `omitted_archive_is_read_if_each_transfer_is_listed`, `omitted_archive_is_not_decompressed_at_each_listing` | The transfer finishes within the rotation timeout. A slower one is refused |
| `generation_that_expires_between_two_listings_is_reported`, `generations_that_expire_while_the_job_is_stopped_are_reported`, `missed_generation_with_the_end_of_an_expired_one_is_read` | The oldest generations expire, not one in the middle. An unknown archive with the very name of the latest one that was read is refused |
| `only_the_generation_that_was_current_at_the_submission_is_read` | `submit` records the files |
| `empty_submitted_file_keeps_the_series_of_another_numbered_log` | The other log no longer reuses the empty file's inode |
| `file_that_continued_in_its_replacement_fails_if_it_is_deleted_during_a_stop` | The replacement is longer, since an equal one is refused |
| `truncation_after_a_listed_copy_causes_a_discovery` | Only after a poll. While a copy is recent, every epoch discovers |
| `omitted_file_that_may_continue_a_header_is_reported` | Without the mirror's archive, which is now read |
| `deleted_file_is_read_until_its_writer_closes_it` | The partition stays unfinished meanwhile |

## Sinks: [no guess after a move or a restore](../docs/connectors.md#a-changed-destination)

All were expected failures. New tests are in `tests/connectors/test_sink_repairs.py`.

| Removed | Replacement or contract |
| --- | --- |
| `move_directly_after_a_crash_publishes_each_part_once` | Stalls: `new_destination_gets_no_part_that_the_previous_one_may_have`. **Not detected:** a sink's very first part, and a custom sink without `list_cursors` |
| `new_table_gets_no_lost_rows_of_the_previous_table` | Stalls: `new_table_gets_lost_rows_of_the_previous_one_only_on_request` |
| `table_of_release_0_4_gets_no_output_of_an_intermediate_file_sink` | Stalls: `table_of_release_0_4_gets_the_output_of_an_intermediate_sink_only_on_request` |
| `load_after_the_restore_delay_duplicates_no_row` | Stalls: `truncated_table_is_filled_only_on_request` |
| `rewind_repeats_no_row` (of a table from a dump) | Stalls: `rewind_repeats_rows_that_it_cannot_identify_only_on_request` |
| `new_worker_keeps_the_name_order_after_a_consumer_removed_the_kept_files` | Fixed, and moved to `test_kept_files.py` |
| `rewind_withdraws_exactly_the_records_that_are_computed_again`, `rewind_withdraws_output_if_the_rotated_file_was_never_read`, `rewind_withdraws_output_of_a_sink_that_was_added_with_its_source` | The job already stalled, and the user chooses between `keep_` and `withdraw_` for whole commits. That is now the [documented limit](../docs/connectors.md#a-sink-that-is-ahead-of-the-store); `test_rewind_plan.py` checks both |
| `resubmitted_job_of_release_0_4_repeats_no_output` | **Precondition, not detected:** [back up after the upgrade](../docs/backup.md#back-up) |

Tests that refill an empty table, or rewind rows that cannot be identified, now run the printed command first (`PublishingJob.confirms_refills`, `run_printed_command`). Their expected rows are unchanged.

## What cannot be verified is refused

| Removed (x) | Replacement or contract |
| --- | --- |
| `recreated_topic_without_the_first_and_the_last_read_offset_is_read_from_its_start`, `recreated_topic_with_a_gap_at_the_only_known_offset_is_read_from_its_start` | `log_without_any_known_message_is_refused_unless_the_topic_is_assumed` in `test_kafka_logs.py` |
| `changed_default_keeps_a_value_that_release_0_4_stored` | `changed_default_is_refused_if_the_struct_lost_the_option_earlier` and `defaults_that_cannot_be_compared_need_acceptance` in `test_omitted_defaults.py`. **Precondition:** such a default does not depend on the host |

`compaction_of_all_read_messages_is_no_recreation` now sets `assume_same_topic`.
