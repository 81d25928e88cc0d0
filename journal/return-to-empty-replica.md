# A returning sink overlooked the loss of all rows

- **Found by:** an independent check, r3a 5.
- **Symptom:** A database failed over to a replica without any cursor while the sink wrote to files. After the return it got only later output.
- **Cause:** Periods have no destination ID, so only its cursors identify an earlier destination.
- **Fix:** Open, not attempted. Each period would have to store its destination ID.
- **Test:** `test_returning_sink_fills_an_empty_replica`, an expected failure.
