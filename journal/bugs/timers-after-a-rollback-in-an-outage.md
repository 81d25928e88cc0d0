# A rollback during an outage split sessions

- **Found by:** an independent check, eventtime N15.
- **Symptom:** After a kill during an outage, the first producer's flush fired a timer that the second one's buffer would
  have moved.
- **Cause:** A new reader knew neither the usual delay of a series nor the last cut, so it did not recognize the end of an
  outage.
- **Fix:** The series stores its delay, and that it was silent at the end of an outage. The coordinator stores the last cut,
  and gives it to every reader that missed that epoch.
- **Test:** `test_buffered_records_fire_no_timer_until_the_other_series_resumes` in
  `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** None. A flush that arrives while the job is stopped is still a backlog like any other.
