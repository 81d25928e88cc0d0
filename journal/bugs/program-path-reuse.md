# A delayed deletion removed a later submission's code

- **Found by:** an independent check, t3a 2.
- **Symptom:** After one slow S3 request, a job that was deleted and submitted again failed on its next node: its program did not exist.
- **Cause:** Equal programs had one path, and a hedged DELETE returns while its first request is in flight.
- **Fix:** A path has the job's submission time and a version number. Only paths that the record still refers to are reused. Stored paths are unchanged.
- **Test:** `test_delayed_deletion_spares_the_same_code_submitted_again`
- **Cost:** None.
