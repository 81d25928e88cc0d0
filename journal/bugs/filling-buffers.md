# Filling buffers shrank the stage above a slow sink on Flink

**Found by** `test_no_scale_down_above_a_slow_sink`, which failed in about half of its runs on a busy 32-core machine, also with 0.4's policy.

**Symptom.** The sink's first scale-up, 3 s after the start, also reduced a stage with a load of 2 slots from 3 subtasks to 2.

**Cause.** Its cost and the arrival rate were right, which leaves the measured share of its edge. That is too low while backpressure fills the buffers.

**Fix.** Where edges can be partial, a reduction joins a scale-up only after its group has been measured for one smoothing time.

**Test.** `test_buffers_that_a_slow_sink_fills_shrink_no_other_group`.

**Cost.** On a full Flink cluster, an oversized vertex can give up its slots a minute later.
