# A damaged history object failed a job whose sink needed earlier output

- **Found by** an independent check (second operations report, 10), after a restart of PostgreSQL.
- **Cause.** Every restart searched the log, and a gap in it failed the attempt.
- **Fix.** A restart without loss searches nothing. After a loss, the sink stalls until the object is restored, or `--dead-letter` skips and reports the gap.
- **Test.** `test_damaged_history_stalls_a_repetition_until_it_is_restored_or_skipped`.
- **Cost.** None.
