# A stop soon after a read log was deleted and created again failed the job

- **Found by:** an independent check, r4e 4. It was a regression of [the wait for a longer copy](longer-copy-during-its-write.md).
- **Symptom:** After `rm f; app >> f` and a stop within 5 s, the job failed with "may have had unread records", although it had read all.
- **Cause:** The deleted file stayed unfinished during the wait, and the checkpoint did not say that it was read to its end.
- **Fix:** The proof stores the size of a deleted file that awaits a copy. If the file is missing later and its offset equals that size, it finishes.
- **Test:** `test_job_resumes_after_a_stop_during_the_replacement_of_a_read_file` and the next one.
- **Cost:** The proof has one more field, which is optional.
- **Open:** A half-written last line of the deleted file is unread during the wait, so the job still fails after such a stop.
