# A stop near the end of the input leaves windows open

- **Found by:** a review, which compared the watermarks of random inputs with and without faults.
- **Symptom:** A series that always lagged ends during a stop, and another continues for over `idle_timeout_s`. Unlike in the undisturbed run, the
  first holds the watermark until newer records arrive. Nothing is lost.
- **Cause:** All input of the stop could have arrived at any time within it, so no timeout has provably elapsed.
- **Failed fix:** Each series stored bounds of its last arrival, from its event and append times. A lagging series timed out if another's lower bound
  exceeded its upper by the timeout. That [made records late](origin-append-times.md), and was undone. The bug is open.
- **Test:** `test_lagging_partition_that_ended_during_a_stop_becomes_idle` in `tests/known_issues/test_watermarks.py` is expected to fail.

## No fix is possible

The job stops at 60 s, while B lags by 10 s. At 100 s it finds records up to 100 s in A and up to 55 s in B, and nothing follows. In one history B ended at 65 s and timed out:
the undisturbed run reaches 100 s. In the other B's lag grew, its last record arrived at 100 s, and it has more: the undisturbed run stays at 55 s. Append times that the origin sets are equal too, and
the job cannot tell those from arrival times. If B has no record during the stop, the second history is an outage from 61 s on, before which a fast clock dated A's records.
Waiting loses nothing, so the job waits. `tests/known_issues/test_equal_histories.py` runs both pairs.
