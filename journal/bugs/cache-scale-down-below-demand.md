# A job with a per-key cache stays below its demand

**Found by** an independent check, r2h 1.

**Symptom.** With 150 records/s of 10 ms, and 1,500 keys with a miss of 50 ms, 3 subtasks are needed. In 8 of 29 runs the first scale-down went from 15 or 16
to 1 or 2, for up to 2 minutes. On 1 subtask, lag reached 71 to 98 s while `explain` showed a utilization of 35%. 85c4b5f does the same in 4 of 18 runs.

**Cause.** While a saturated group's caches fill, its rate rises more than its load. The line through two such points has a false intercept: traced runs had a fixed load
of up to 0.2 per subtask, and a cost of 6.5 ms instead of 11. The scale-down relied on that cost, and the warm-up after it prevented a new measurement.
Two other findings could lower the load too, but did not in those traces: a contention exponent that was fitted to misses, and a hot share from the gauges of the previous size.

**Fix.** The first warm-up that is found moves the fixed load into the cost per record. Such an operator gets no line within 2 minutes of a move, and its group no exponent.
Gauges that are kept through a warm-up are scaled to the new size.

**Tests.** `tests/autoscaler/test_caches.py`. In 24 real runs, the first scale-down went to 3 or 4 subtasks. Five were undone within 65 s of the start, which is a known issue.

**Cost.** A group with both caches and contention can need one more step to reach its size.

**Still open.** A job that has the right size for warm caches lags while they refill. `test_job_with_a_cache_does_not_stay_undersized_after_its_first_scale_down` shows that:
2 subtasks for a load of 1.5 lag by 61 s. An attempt allowed a scale-up for the backlog during a warm-up, with at most 30 s to drain it. Each later scale-down refilled the caches again:
over 48 modelled jobs, reversals rose from 68 to 96, and the time over the target from 5,322 to 6,134 s. It was dropped.
