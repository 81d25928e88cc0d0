# A backlog left a job too small for good

**Found by** an independent check, scaling 1.

**Symptom.** A job with a load of 2.2 slots under a quota of 3 was scaled down to 2 subtasks by a burst, and then lagged more and more.
A job with a load of 1.25 on a cluster of 2 slots stayed at 1.

**Cause.** A backlog raises the request above the limit. What fitted was then counted in whole slots, so a source of 0.02 slots excluded the
last subtask, and the backlog never ended.

**Fix.** The bottleneck gets the last subtask if half a slot is left, or if it is overloaded and the limit has unused capacity. All
reservations are then scaled to the limit. An existing subtask is kept at lower thresholds, so that noise causes no rescales.

**Test.** `test_backlog_drains_if_the_load_fits_the_slot_limit`.

**Cost.** None in reserved slots. The groups of such a job have less headroom.
