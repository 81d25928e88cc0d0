# A database can get a file sink's output

- **Found by:** an independent check, r2b 6.
- **Symptom:** A sink writes to PostgreSQL, to files, and to PostgreSQL again. A failover to a replica from before the files also publishes their output.
- **Cause:** A sink without a destination ID starts no period, and the coordinator does not send its receipt to workers.
  A returning sink therefore also checks the outdated server row of release 0.4.
- **Fix:** The coordinator starts a period for such a sink, and sends every receipt that has periods. The period belongs to a database only if that has
  cursors from it, as after a custom sink that wrote there.
- **Test:** `test_failover_omits_the_output_of_an_intermediate_file_sink`.
- **Cost:** Workers get the receipts of a file sink that once was a PostgreSQL sink.
