# A takeover forgets that a job's epochs must be small

- **Found by:** a review (K20).
- **Symptom:** After three kills for lack of memory, a new coordinator allows 120,000 records per epoch again, which costs one or two more rollbacks.
- **Cause:** The bounds of a retry are only in the coordinator's memory.
- **Tried, and undone:** Commits carried the bounds, and a new coordinator adopted them. An independent check (r2e 1) showed that unrelated kills
  also reduce them (`epochs-after-unrelated-kills.md`). A takeover had ended that lag within 30 s, and no longer did. An hour of lag is worse than two rollbacks.
- **Test:** `test_new_coordinator_keeps_the_bounds_of_a_retry`, an expected failure.
