# A slow sink filled the cluster and stayed there

**Found by** an independent check, overshoot 9, whose setup failed once (K14). It repeated in 1 of 6 runs with recorded metrics.

**Symptom.** A function behind a lock went from 1 to 9 and 21 subtasks at an unchanged 20 records/s. It stayed there as `cluster_capacity`.

**Cause.** The limit detector discarded its comparison with the smaller size in two ways, and a full cluster allows no other.

- Each subtask got about one record a second, so its wait was attributed to one key group. A group with a hot key is no bottleneck. That
  allowed another scale-up before the verdict, and after 5 s it dropped the comparison.
- Behind a PostgreSQL lock, the subtasks were less busy for some seconds after a scale-up from 2 to 4. That passed for a gain,
  although the rate only went from 91 to 94. The test with the slow database then needs two more rescales to report the limit.

**Fix.** A backlogged group stays the bottleneck while its busy time per record has grown with its parallelism, which a hot key does not cause.
Only a higher rate ends a comparison.

**Tests.** `test_wait_for_a_lock_that_resembles_a_hot_key_is_an_external_limit`, `test_scale_up_without_a_higher_rate_is_compared_until_it_is_conclusive`.

**Cost.** A scale-up that gains nothing on a host without free cores is more likely to be undone as an external limit.

**Still open.** If the cluster is full before the sink slows down, its metrics equal those of a higher cost per record. Only a scale-down
could tell them apart, and that would slow a job with a real cost further. The job keeps its size, and reports `cluster_capacity`.
