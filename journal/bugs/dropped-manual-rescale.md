# A dropped manual rescale had no outcome

- **Found by:** an independent check, history H9.
- **Symptom:** `submit` or `cancel` dropped a waiting manual rescale without a history entry.
- **Cause:** Both clear `manual_parallelism`, and only its expiry was recorded.
- **Fix:** `JobTable.update_record` adds the entry for any user's change that clears it.
- **Test:** `test_dropped_manual_rescale_gets_one_history_entry`.
- **Cost:** None.
