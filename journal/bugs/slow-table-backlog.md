# A backlog stalled a slow PostgreSQL table for good

- **Found by** an independent check (second connectors report, 4). A table that took 1 ms per row never got a backlog of 300,000 records.
- **Cause.** A part was one statement, which always exceeded the 40 s timeout.
- **Fix.** A statement has at most 1,000 records, and fewer after a timeout. The part is still one message and one transaction. A notice
  between the statements tells the worker, and so its agent, that the server makes progress.
- **Test.** `tests/engine/connectors/test_postgres_slow_table.py`.
- **Cost.** Upserts of one row are merged only within a statement.
