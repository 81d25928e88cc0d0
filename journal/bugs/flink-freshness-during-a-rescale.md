# A Flink rescale can miss the freshness target (open)

Found by a review of the documented limits (K36). Flink's REST API leaves no way to fix it.

Flink applies a new parallelism only by restarting the job from a checkpoint, and processes nothing until the restore ends. If that
takes longer than the target, each rescale misses it, and without a scale-up a rising load misses it without bound. The policy
already counts the measured pause as the cost of a rescale.

Test: `test_lag_stays_within_the_freshness_target_during_a_scale_down` in `tests/known_issues/test_flink.py` is expected to fail.
