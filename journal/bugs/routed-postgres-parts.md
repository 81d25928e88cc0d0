# A custom sink that routed keys to several tables lost rows

- **Found by** an independent check, retest1 2. The second table of one database got no row of a shared part. A regression of `sink-receipts.md`.
- **Cause.** A part counted as published if the cursor row of its index had advanced, which the first table's call had done.
- **Fix.** Only the cursors of the given records' key groups decide that.
- **Test.** `tests/engine/connectors/test_postgres_routing.py`.
- **Cost.** A repeated part whose records were all dead letters is offered to the table again, and written if the table now accepts them.
