# Upserts of few rows were slow in a table with an `updated_at` trigger

- **Found by** an independent check, retest1 10: 28 s or more for 100,000 records of 3 rows, against 5 s. A regression of `upsert-order.md`.
- **Cause.** Any trigger made the sink write every record.
- **Fix.** Records are merged if each trigger has no `WHEN` and only assigns the current time. The catalog has no such property, so the
  function's source is matched. A second statement writes the rows with several records again, so that a new row fires its update trigger.
- **Tests.** `test_upserts_are_merged_if_the_trigger_only_sets_a_timestamp`, and the next one.
- **Cost.** Such a part is sent twice. Any other trigger may depend on every record, and keeps the cost above.
