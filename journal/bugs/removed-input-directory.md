# Removing the input directory failed the job permanently

- **Found by:** an independent check, t4b 4.
- **Symptom:** After `rm -r input` and a later `mkdir input`, the job failed with "may have had unread records", although it had read everything.
- **Cause:** The missing directory ended the attempt before the worker had handed its deleted files to the agent.
- **Fix:** Each attempt does that before it fails. The first one that finds the directory reads them to their end, or continues in their copies.
- **Test:** `test_job_continues_after_its_directory_is_removed_and_created`.
- **Cost:** Their disk space is held while the directory is missing.
