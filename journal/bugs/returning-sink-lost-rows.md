# A returning sink overlooks rows that were lost meanwhile

- **Found by:** an independent check, r2b 5.
- **Symptom:** A sink moves from database A to B, A fails over, and the sink returns. A's lost rows stay missing, without a report.
- **Cause:** A return starts a new period, and nothing compares A's cursors with the end of its earlier one. The receipt does not have that end.
- **Fix:** A period stores the last parts of the one before it. A's cursors lead to its latest period, and until the return has a receipt, workers use
  the one that it would have without new parts. The ordinary verification and repetition then apply, also to an idle sink.
- **Test:** `test_returning_sink_publishes_lost_rows`, and the next three.
- **Cost:** A few bytes per move and worker in each logged receipt. A database without any of the sink's cursors still counts as a new destination.
