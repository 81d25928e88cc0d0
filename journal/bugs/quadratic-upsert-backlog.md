# A backlog of upserts took quadratic time

- **Found by:** an independent check, s2-connectors 1. A regression of `slow-table-backlog.md`.
- **Symptom:** 400,000 updates of 1,000 rows took 79 s instead of 9 s.
- **Cause:** Statements had 1,000 records, so one transaction wrote hundreds of versions of each row.
- **Fix:** A statement that merges upserts takes up to 100,000 records. Merging in the client would reorder values that only the index finds equal.
- **Test:** `test_backlog_writes_each_row_once`.
- **Cost:** A table without triggers that takes under 2,500 rows/s can have a statement timeout before the limit adapts.
