# A job whose file ended its worker stayed `pending`

Found by an independent check, interfaces 10: it counted as healthy, had no reason, and was started three times a second.

Cause: the exit only aborted the first placement, which no retry policy covered. Fix: it counts as a failure of the job, which is `failing`, and the next placement waits for the back-off.

Test: `tests/cluster/coordinator/test_first_placement.py`. Cost: such a job starts up to 30 s after the cause is removed.
