# A recovered sink was sized with its earlier cost

**Found by** an independent check, overshoot 9.

**Symptom.** Within 3 s of its recovery, a sink with a load of 0.2 slots went from 1 subtask to 13 to 21.

**Cause.** One fast interval ended the external limit, but the cost needed three to follow.

**Fix.** A group's scale-up waits while its latest intervals took under half of their predicted time, and that step is unconfirmed.

**Test.** `test_recovered_sink_is_not_sized_with_its_earlier_cost`.

**Cost.** The scale-up for the backlog comes up to two intervals later.
