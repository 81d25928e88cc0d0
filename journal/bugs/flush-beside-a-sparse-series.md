# A flush in time order suspended timers

- **Found by:** an independent check, eventtime N14.
- **Symptom:** Two clicks that were 10 s apart arrived in one flush beside a sparse partition. The session end between them
  was missing live, but not in the replay.
- **Cause:** A flush counts as the end of an outage, after which every silent series bounded the timers.
- **Fix:** Only a series whose next record is overdue by its median step bounds them. A series that is overdue and has
  buffered nothing still does: [no rule can be right for both](stall-or-silence.md).
- **Test:** `test_flush_in_time_order_fires_timers_beside_a_series_that_has_no_record_due` in
  `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** Up to one median per series and epoch. A record that a sparse series buffered in an outage shorter than its usual
  step no longer holds timers.
