# `submit` took an unreadable previous submission for a new job

- **Found by:** an independent check, operations 8 and 9.
- **Symptom:** After a loss of the metadata store, `--include` and `--exclude` were forgotten, and an excluded password file was
  stored. With a damaged `programs/` object, all parameters were dropped silently.
- **Cause:** In both cases the API answered 404, as for a job that does not exist.
- **Fix:** The previous submission is read from the log if the metadata store lacks the job. A lost program is returned as such,
  with the file lists, and `submit` refuses until the object is restored or `--unset-parameter '*'` is passed.
- **Test:** `tests/cli/test_kept_parameters.py`.
- **Cost:** The first submission of a name makes three more lookups in the checkpoint store.
