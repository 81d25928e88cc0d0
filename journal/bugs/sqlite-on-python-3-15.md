# The SQLite metadata store did not open on Python 3.15

- **Found by:** a review, through a warning in a test run on Python 3.14.
- **Symptom:** The store's tests failed on Python 3.15.1.
- **Cause:** `sqlite3.Connection` now takes `timeout` only by keyword.
- **Fix:** It is passed by keyword.
- **Test:** `tests/cluster/metadata/test_sqlite_arguments.py`
- **Cost:** None.
