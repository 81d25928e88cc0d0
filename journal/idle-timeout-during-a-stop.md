# A stop near the end of the input left windows open

- **Found by:** a review, which compared the watermarks of random inputs with and without faults.
- **Symptom:** A series that always lagged ended during a stop, and another continued for over `idle_timeout_s`. Unlike in the undisturbed run, the
  first held the watermark until newer records arrived.
- **Cause:** All input of the stop could have arrived at any time within it, so no timeout had provably elapsed.
- **Fix:** After a gap between polls, a series stores bounds of its last arrival. The lower is its event time before any recent jump, less its
  clock's lead and `max_delay_s`. The upper is the read, or an append time that shows a lag. A lagging series has timed out if another's lower bound
  exceeds its upper by the timeout.
- **Test:** `test_lagging_partition_that_ended_during_a_stop_becomes_idle` and the tests after it in `tests/cluster/coordinator/test_unobserved_arrivals.py`.
- **Cost:** Two stored fields per series, and two in each source's report.

Two cases have no fix, and keep the windows open, which loses nothing. Without append times, a series that ended early in the stop equals one
whose lag grew until its end. And a pause among the other series' last records equals a jump to a fast clock.
