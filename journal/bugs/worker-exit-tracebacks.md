# An exited worker's traceback reached the viewer token

- **Found by:** an independent check, interfaces 4.
- **Symptom:** After a `CancelledError` or `sys.exit`, source lines and a password were in the API for the viewer token, and in the logs of the coordinator and controller.
- **Cause:** The agent appended the worker's traceback file to the reason without marking it.
- **Fix:** That file is private as a whole. The reason for a job that cannot be loaded, which was formatted with `str`, is now judged like every other exception.
- **Test:** `test_traceback_of_an_exited_worker_is_private`.
- **Cost:** The viewer token no longer sees the stacks of a hung worker.
