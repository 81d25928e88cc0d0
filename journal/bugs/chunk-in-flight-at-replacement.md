# A plain sink repeated the chunk that a replaced sink had in flight

- **Found by:** an independent check, r4d 1.
- **Symptom:** 30 of 90 rows were in the table twice, after a deployment while the second chunk waited for `CREATE INDEX`.
- **Cause:** The server completes the statement of an ended worker. The plain sink read the bound of the written records before that commit.
- **Fix:** Each call of a custom sink holds a shared advisory lock, for which the plain sink waits before it reads the bound.
- **Open:** A call that reaches the server between that read and the commit of the remainder, as from a resumed node. That needs the lock and a second read in that transaction; not attempted.
- **Test:** `test_builtin_sink_waits_for_the_running_chunk_of_a_replaced_sink`. `test_late_chunk_of_a_replaced_sink_is_not_repeated` is an expected failure.
- **Cost:** An advisory lock for each call of a custom sink, and a query for each part that a plain sink gets again.
