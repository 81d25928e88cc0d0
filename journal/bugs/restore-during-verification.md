# A restore during a verification counted as a loss

- **Found by:** a failure of `test_idle_sink_reports_rows_that_were_lost_with_its_cursors` on a busy machine.
- **Symptom:** An idle sink started a repetition although the database was complete.
- **Cause:** The check failed without cursors, a restore committed, and the next query found cursors, which it took for outdated ones.
- **Fix:** The check is repeated before a loss is reported.
- **Test:** `test_restore_during_a_verification_is_no_loss`.
- **Cost:** One query for each loss.
