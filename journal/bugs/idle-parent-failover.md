# A failover stalled a child table whose parent was idle

- **Found by:** an independent check, r3j 1 and 2.
- **Symptom:** Both tables stayed at 100 of 150 rows, or 50 valid child rows became dead letters.
- **Cause:** An idle sink was verified only when an epoch started, and the child's failure stops the epochs. A parent whose next part belonged to a later epoch was not verified at all.
- **Fix:** A rejection that may depend on other tables makes its worker verify the other sinks at once, and queue their lost parts, before any dead letter.
  A timer would not have ordered the verification before the dead letters. A parent without any cursor waits for a restore as before a write.
  While a job is stalled, the coordinator announces the receipt of each sink that completes the epoch, because no commit may follow.
- **Test:** `test_idle_parent_is_verified_while_no_epoch_starts` and its neighbors, and `test_stalled_job_announces_the_receipt_of_a_sink_that_completes_the_epoch`.
- **Cost:** A query for each other PostgreSQL sink at each such rejection, or up to 10 s for one that is unreachable, which does not prevent the dead letters.
