# A returning sink overlooks rows that were lost meanwhile (open)

- **Found by:** an independent check, r2b 5.
- **Symptom:** A sink moves from database A to B, A fails over, and the sink returns. A's lost rows stay missing, without a report.
- **Cause:** A return starts a new period, and nothing compares A's cursors with the end of its earlier one. The receipt does not have that end.
- **Fix:** None yet, and none was tried. A period could store its last epoch and parts, to be verified at a return. The repetition must then select
  A's periods and still start a new one; today it would treat A as a copy of B, and give it B's output.
- **Test:** `test_returning_sink_publishes_lost_rows`, expected to fail.
