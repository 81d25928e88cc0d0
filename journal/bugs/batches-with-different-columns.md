# A batch function that sometimes returned its input failed the job

- **Found by:** an independent check, t3b 5.
- **Symptom:** `cannot merge batches with columns`, if only some batches got a column that replaced a field.
- **Cause:** `concatenate_batches` required equal columns, so the outcome depended on batch boundaries.
- **Fix:** Columns that some batches lack become fields of the records. Common ones keep their dtypes.
- **Test:** `tests.records.test_batch_merges.py`
- **Cost:** A dictionary per record, in merges that used to fail.
