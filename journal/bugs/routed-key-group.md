# A custom sink that wrote one key group to two tables lost rows

- **Found by:** a review.
- **Symptom:** With two `PostgresSink`s of one database in a custom sink, the second table got no record of a key group that the first had written in that epoch.
- **Cause:** Both used the same cursor rows, so the second call looked like a repetition.
- **Fix:** Behind a custom `publish`, key groups have a cursor for each table. A plain sink keeps its rows, so renaming its table repeats nothing.
  Each kind also reads the other's rows, for upgrades. Numbering the calls instead would fail if a retry had another order.
- **Test:** `tests/engine/connectors/test_postgres_table_cursors.py`.
- **Cost:** One more index lookup per write. A custom sink's table that is renamed between a crash and the recovery can get the last parts again.
