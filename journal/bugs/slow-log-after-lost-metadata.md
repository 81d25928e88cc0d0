# A job could not be submitted again after the metadata store was lost

- **Found by:** the promise check, seed 10402, on saturated cores.
- **Symptom:** For 120 s, each attempt to submit one job failed with "a store did not answer within 4 s", while the jobs that were already submitted ran.
- **Cause:** Without a record, the controller reads the job's whole log. That took over a request's 4 s, and each retry started another read beside the abandoned ones.
  This is inferred from the failing endpoint: the read itself was not timed.
- **Fix:** A repeated request joins the read in progress.
- **Test:** `test_repeated_request_joins_the_read_of_a_log_that_outlasts_a_request`.
- **Not fixed:** A rollback, or a submission of another graph, reads the log of a running job, so an older result would be wrong. That remains a known issue.
