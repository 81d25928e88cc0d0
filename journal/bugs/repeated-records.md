# The copies that `repeat` made were one object

- **Found by:** an independent check, core 10.
- **Symptom:** A forward `map` that modified its record changed every copy, so the result depended on the kind of edge.
- **Cause:** `take` copied references.
- **Fix:** `take` copies the objects of each repeated row. A fractional count, which was truncated, is refused.
- **Test:** `tests.records.test_batch_fields.py`.
- **Cost:** A sort of the indexes for each object column, and one copy per repeated record.
- **Retest:** an independent check (retest1 4) found that expanding a list field took quadratic time and memory. Copies are now made only when they are read.
