# A bounded slow sink shrank the stage above it

**Found by** an independent check, overshoot 7.

**Symptom.** A sink at its upper bound became 50 times slower. The stage above went from 7 subtasks to 1, and to 14 when the sink recovered.

**Cause.** The other groups were sized for the throughput of a group that cannot keep up at its bound, in both directions.

**Fix.** That throughput only limits scale-ups. A throttled group keeps the subtasks and slots that its arrivals need.

**Test.** `test_slow_sink_at_its_upper_bound_changes_no_other_group`.

**Cost.** Those slots are idle for as long as the sink is slow.
