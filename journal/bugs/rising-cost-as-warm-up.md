# A rising cost passed for a warm-up

**Found by** a review, in simulation. It was a regression of [the fix for cold caches](../cold-caches.md).

**Symptom.** A job with a per-key cache, whose cost rose tenfold over 8 to 90 s, was 53 to 91 s behind. Without the cache it was 5 s behind.

**Cause.** The rise caused a scale-up, and any cost above the estimate after it counted as misses for 2 minutes.

**Fix.** Two facts now exclude a warm-up.

- The cost was still rising when the scale-up completed (`cost_rise.py`). It is then measured as in an operator without caches.
- The excess has taken 1.5 times the work of the largest measured warm-up, both in total and per subtask.

The same jobs are now 5 to 8 s behind, and 21 s with models that take 12 s to load. The second rule alone left 91 s with a large cache.
Accepting only as much excess as a continued rise explains left 63 s.

**Tests.** `test_cost_that_rises_through_a_rescale_is_followed`, `test_rising_cost_is_followed_although_caches_fill_slowly`,
`test_cost_that_rises_at_a_move_is_ignored_only_for_the_work_of_a_warm_up`.

**Cost.** Summed metrics cannot separate a rise from misses at the same time, so both count as cost, as in 0.4. Such a job overshoots once:
to 7 to 23 subtasks instead of 6, and up to all 32 slots with models. The backlog of the ignored rise had caused 13 to 32.
A cost that rises exactly at a move is still ignored for about as long as that operator's warm-up.
