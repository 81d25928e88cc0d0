# A returning sink overlooked the loss of all rows

- **Found by:** an independent check, r3a 5.
- **Symptom:** A database failed over to a replica without any cursor while the sink wrote to files. After the return it got only later output.
- **Cause:** Periods had no destination ID, so only its cursors identified an earlier destination.
- **Fix:** A period stores the ID of the destination that it left. A database without cursors is looked up by that ID, and then treated as if the sink had never left it.
- **Test:** `test_returning_sink_fills_an_empty_replica`, and the next three.
- **Cost:** 17 bytes per move in each logged receipt. A move that an earlier build logged has no ID.
