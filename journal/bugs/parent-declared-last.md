# A parent that is declared last could not be repaired

- **Found by:** an independent check, r3j 5.
- **Symptom:** The job stayed stalled after `repair-sink --dead-letter` for the parent. With dead letters for the child, its valid rows were rejected.
- **Cause:** Of two failing sinks, only the one that is declared first could commit dead letters.
- **Fix:** A failure that no other sink's output can end goes first: a built-in sink's outage, or an `InvalidValuesError`. `status` names that sink too.
  A first version moved foreign key violations last instead. That put a custom child ahead of a parent that has a foreign key of its own.
- **Open:** Two sinks that both raise a plain `RejectedRecordsError` look the same whichever is the parent, so the declared order decides.
- **Test:** `test_repair_of_a_parent_with_invalid_values_ends_the_stall` and the next two. The open case is an expected failure in `tests/known_issues/test_rejections_and_copies.py`.
- **Cost:** A child's dead letters wait for the outage of a built-in sink that is declared later. The job is stalled then anyway.
