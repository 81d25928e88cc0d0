# An exception with a lone surrogate stalled the job

- **Found by:** an independent check, interfaces 9.
- **Symptom:** The job was `stalled` with no traceback and no retry.
- **Cause:** The worker's `Failed` message could not be encoded, and the exception ended only a callback of its I/O thread.
- **Fix:** Surrogates are escaped in the two functions through which every exception's text enters a message, so stall reasons are covered too.
- **Test:** `test_description_of_an_error_with_a_lone_surrogate_can_be_sent`.
- **Cost:** None.
