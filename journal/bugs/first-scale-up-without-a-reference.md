# A slow sink's first scale-up had nothing to be compared with

- **Found by:** `test_slow_database_does_not_scale_down_the_stages_above_it`, which failed in 3 of 30 runs on a busy machine.
- **Symptom:** In a job's first seconds, the sink went from 1 subtask to about 20, and stayed there as `cluster_capacity`.
- **Cause:** The limit detector recorded only the bottleneck's throughput. With a backlog at the start, the scale-up came before the sink's gauge,
  which covers 5 s, exceeded that of the stage above it. The full cluster then allowed no second scale-up.
- **Fix:** While the job lags, the true rate of a group with one subtask and no firings is its reference, even if it is not the bottleneck.
- **Test:** `test_first_scale_up_that_fills_the_cluster_is_compared_although_another_group_was_busier`.
- **Cost:** A cost that rises during such a scale-up can be taken for a limit, as the bottleneck's already could.
- **Still open:** A group that starts with several subtasks gets no such reference.
