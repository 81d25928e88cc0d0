# Partial upserts with `NULLS NOT DISTINCT` scanned the index

- **Found by:** an independent check, s2-connectors 6. A regression.
- **Symptom:** 400 records/s stalled a job whose table had 500,000 rows.
- **Cause:** Each column's condition allowed for nulls with an OR, so a lookup used only one column of the index.
- **Fix:** A statement has one `UPDATE` without OR for each combination of nulls that its records have.
- **Test:** `test_partial_upsert_with_equal_nulls_reads_only_its_rows`.
- **Cost:** One more pass over such records.
