# A rollback dropped the records that `sort_by_time` held

- **Found by:** an independent check, operations 3.
- **Symptom:** A plain `rollback` removed an added `sort_by_time`, printed that state and offsets are kept, and 5 of 30 records
  never appeared.
- **Cause:** A rollback may remove any operator's state, but this state is input in transit. `submit` also accepted the removal
  until the operator had checkpointed a record.
- **Fix:** The graph marks such an operator. Its removal needs `--drop-state`, unless the job is stopped and the operator has
  stored nothing. The refusal names `rollback --state`, which loses nothing. Emitting the held records first would need a final
  watermark for one operator, and was not attempted.
- **Test:** `test_rollback_does_not_silently_drop_the_records_that_sort_by_time_holds`.
- **Cost:** Such a rollback needs an option.
