# A lasting clock step expired output

- **Found by:** an independent check, s1-clients 7; left open by [the fix for savepoints](lasting-clock-step.md).
- **Symptom:** Ten minutes after a coordinator's clock had stepped ahead, output with a retention aged by the step.
- **Cause:** The collector took every forward step for possible downtime.
- **Fix:** It remembers the steps that it has followed since its confirmed start. For each job, a step counts once it is as old as the job's retention.
  By then earlier output has expired by elapsed time, and later output is not due before.
- **Test:** `test_clock_that_is_ahead_for_a_quarter_of_an_hour_expires_nothing`, and the next one. One case of `test_downtime_counts_after_it_is_confirmed`
  simulated downtime by a step under a running collector, so it required this bug. It now restarts the collector.
- **Cost:** After a pause of the virtual machine, output stays for up to one more retention period.
- **Left:** A coordinator that starts with the wrong clock, or restarts within a retention period of the step. The steps are not stored.
  No fix exists for the start: one that was down for eight days and one that restarts at once with a clock eight days ahead read the same store and the same time.
  The first must expire the data, and the second must not.
