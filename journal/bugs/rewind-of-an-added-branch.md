# A rewind keeps the output of a source and sink that were added together (open)

- **Found by** an independent check (retest of the third operations report's fixes, 4b). The printed `keep_` repeats all lost output. Release 0.4 is exact.
- **Cause.** Any epoch that the restored version committed without the sink counts, also if that version had none of the sink's sources.
- **Attempt.** 5d0ab02c counted those epochs only if a source had started that is upstream of the sink, or that the job no longer has. It is reverted.
- **What broke.** An independent check (r4b 1) lost output with the plain `--rewind` in four cases: a lost version had fed the sink from a source
  that now feeds only other sinks; or the added source started elsewhere than before, as a custom source at its end, Kafka at `datetime.now()`, or a file after `copytruncate compress`.
- **Why it stays open.** The first case leaves the same store and graph as this bug, and needs `keep_`, whereas this bug needs `withdraw_`. Only the lost commits had the versions that differ.
- **Tests.** `test_rewind_withdraws_output_of_a_sink_that_was_added_with_its_source` (expected failure), and `test_rewind_keeps_output_that_a_lost_version_may_have_computed_from_another_source`.
