# `logs` lacked what a job wrote to `logging`

- **Found by:** an independent check, interfaces 8.
- **Symptom:** No line of `logging` or `writelines` was shown, and `basicConfig` had no effect.
- **Cause:** The worker's root handler was bound to the original stderr before the capture began.
- **Fix:** The job starts with an unconfigured root logger. `writelines` is captured too.
- **Test:** `test_logs_has_the_lines_of_logging_and_writelines`.
- **Cost:** In a node's log, a job's `logging` lines are plain text like its `print`s, and no longer JSON.
