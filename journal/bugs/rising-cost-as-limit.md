# A rising cost was confirmed as an external limit

**Found by** a simulation (K14).

**Symptom.** While its cost rose 4-fold within 20 s, a group went from 10 to 15 and 23 subtasks, and back to 10 as `external_limit`.

**Cause.** The rise cancelled the gain of both scale-ups.

**Fix.** A limit is constant. If the throughput has kept falling after either scale-up, the group is probed once more instead.

**Test.** `test_cost_that_rises_during_two_scale_ups_causes_no_scale_down`.

**Cost.** Noise can give a real limit a third scale-up. `explain` still names `external_limit` during the probes.
