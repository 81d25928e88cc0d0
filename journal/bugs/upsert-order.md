# Upserts were written out of source order

- **Found by** an independent check, connectors 6. With `upsert_on` on a unique event ID, one key's rows got serial numbers in
  the order of the IDs, and a trigger kept version 5 of 9 as the latest.
- **Cause.** `DISTINCT ON` sorts by the conflict columns, and the insert kept that order.
- **Fix.** A row's last record is written at the position of its first, which gives the serial numbers of one statement per record.
  A trigger also sees the records in between, so a table with one gets every record, with a new statement whenever a row repeats.
- **Tests.** `test_rows_are_inserted_in_source_order`, `test_trigger_sees_every_record_in_source_order`.
- **Cost.** One more sort and catalog query per part. With a trigger, a part that updates one row takes a statement per record.
