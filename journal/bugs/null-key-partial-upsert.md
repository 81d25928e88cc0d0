# A partial upsert missed the row with a null key

- **Found by** an independent check (second connectors report). With `NULLS NOT DISTINCT`, a record that omitted a `NOT NULL` column was rejected.
- **Cause.** The update before the insert compared the keys with `=`.
- **Fix.** For such an index it also matches nulls.
- **Test.** `test_partial_record_updates_the_row_with_an_equal_null_key`.
- **Cost.** None for other indexes.
