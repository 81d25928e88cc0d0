# Records stalled a PostgreSQL sink, and `--dead-letter` did not release them

- **Found by** an independent check, connectors 10: two upserts that are equal only in the index (`timestamp(0)`, a case-insensitive
  collation), and invalid text for `ltree` or `hstore`.
- **Cause.** Records were compared without the column's precision and collation, and the errors were not classified as a record's.
- **Fix.** The comparison has both. The bisection also handles cardinality violations, the errors of extensions' input functions, row
  security, and a trigger's `ASSERT` or `RAISE` with any SQLSTATE.
- **Tests.** The last three of `tests/engine/connectors/test_postgres_upserts.py`.
- **Cost.** None known.
