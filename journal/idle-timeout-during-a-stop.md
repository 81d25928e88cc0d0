# A stop near the end of the input leaves windows open

- **Found by:** a review, which compared the watermarks of random inputs with and without faults.
- **Symptom:** A series that always lagged ends during a stop, and another continues for over `idle_timeout_s`. Unlike in the undisturbed run, the
  first holds the watermark until newer records arrive. Nothing is lost.
- **Cause:** All input of the stop could have arrived at any time within it, so no timeout has provably elapsed.
- **Failed fix:** Each series stored bounds of its last arrival, from its event and append times. A lagging series timed out if another's lower bound
  exceeded its upper by the timeout. That [made records late](origin-append-times.md), and was undone. The bug is open.
- **Test:** `test_lagging_partition_that_ended_during_a_stop_becomes_idle` in `tests/known_issues/test_watermarks.py` is expected to fail.
