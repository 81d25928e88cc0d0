# A database can get a file sink's output (open)

- **Found by:** an independent check, r2b 6.
- **Symptom:** A sink writes to PostgreSQL, to files, and to PostgreSQL again. A failover to a replica from before the files also publishes their output.
- **Cause:** A sink without a destination ID starts no period, and the coordinator does not send its receipt to workers.
  A returning sink therefore also checks the outdated server row of release 0.4.
- **Fix:** None yet, and none was tried. Such a sink needs a period, unless it is a custom one that wrote to the same database.
- **Test:** `test_failover_omits_the_output_of_an_intermediate_file_sink`, expected to fail.
