# A migration hid that a sink had recovered

**Found by** an independent check, overshoot 9, in 2 of 8 runs. It was a regression of [the fix for cold caches](../cold-caches.md).

**Symptom.** A sink that had just recovered went from 1 subtask to 12 or 13, at a load of 0.2 slots.

**Cause.** A migration completed 1 to 2 s after the recovery. It discarded the intervals that showed the unconfirmed fall of the cost, and
the warm-up after it kept the earlier cost.

**Fix.** A move discards only the evidence of a rise, since misses cannot confirm a fall.

**Test.** `test_migration_does_not_hide_that_a_cost_is_falling`.

**Cost.** The scale-up for the backlog waits until the warm-up has ended, which takes 5 s without misses.
