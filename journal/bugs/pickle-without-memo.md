# Frozensets and cycles did not cross an edge

- **Found by:** an independent check, core 3 and 12.
- **Symptom:** About 48 frozensets in a batch raised `KeyError`, and a record with a parent reference failed the job.
- **Cause:** The pickler ran without its memo, which cannot express a cycle, and whose cycle check in CPython miscounts frozensets.
- **Fix:** If that pickler fails, each record is copied alone, with the memo only if it needs it, and the copies are pickled together. Records therefore share no object on either path. With `on_error="dead_letter"`, a cycle counts as too deep only directly before a sink, which cannot store one.
- **Test:** `tests.records.test_value_copies.py`.
- **Cost:** Such a batch is pickled up to three times.
