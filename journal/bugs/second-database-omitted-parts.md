# A second database that got only some parts stopped the job

- **Found by:** a review of `constructed-part-failover.md`. A regression of `sink-receipts.md`.
- **Symptom:** A `PostgresSink` subclass passed some parts to another database too. It then repeated its output without end.
- **Cause:** That database lacked the previous part's cursor, which looked like a loss, and the repetition omitted that part again.
- **Fix:** The sink's own database stores a receipt for each part that another one gets, and is verified before those are read. Without receipts or cursors, a database is new.
  In a repetition the receipts are ahead, so each part is verified against the previous one that the repetition wrote there.
  An earlier attempt recorded empty parts in every known database, which would have given an added one the job's whole history.
- **Test:** `tests/engine/connectors/test_postgres_second_database.py`
- **Cost:** Three queries in the sink's own database for each such call. A sink that only wraps `PostgresSink`s must still pass every part.
