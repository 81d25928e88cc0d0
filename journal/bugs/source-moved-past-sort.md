# One of two sources could leave sort_by_time

- **Found by:** an independent check, r3i 2.
- **Symptom:** After `a.union(b).sort_by_time(...)` became `a.sort_by_time(...).union(b)`, new records of `b` overtook its held ones.
- **Cause:** The comparison treated the sort's sources as one.
- **Fix:** It follows each source separately.
- **Test:** `test_source_does_not_silently_leave_sort_by_time`
- **Cost:** The reverse edit needs `--keep-state` too.
