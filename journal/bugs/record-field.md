# A field named `record` dropped records or fields

- **Found by:** an independent check, core 5.
- **Symptom:** `batch["record"]` returned whole records, and `with_columns(record=...)` replaced them.
- **Cause:** The column of Python records was itself named `record`.
- **Fix:** That column has a name that starts with NUL. Output parts are now format 3; in older parts, `record` still names it. Reserving the name would have broken the documented `batch["name"]`.
- **Test:** `tests.records.test_batch_fields.py`.
- **Cost:** A new format version. The undocumented `batch["record"]` of dictionaries becomes `to_records()`.
- **Retest:** an independent check (retest1 5) found that the fix changed the output of jobs that use `record` on scalars. There it names the records again.
