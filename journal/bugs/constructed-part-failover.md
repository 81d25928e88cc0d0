# A constructed part hides a failover

- **Found by:** an independent check, r2j 1.
- **Symptom:** After a failover, the table had rows 0 and 2 of three, and the job was `running`.
- **Cause:** Since 342cb99, a loss is detected only through `OutputPart.previous`, which `restore_call_state` does not restore. Its parent and release 0.4 pass.
- **Fix:** `PostgresSink` restores it in the database that the receipts describe. Another one need not get every part, so it is not verified.
- **Test:** `test_sink_that_constructs_its_part_publishes_lost_rows`.
- **Cost:** None.
