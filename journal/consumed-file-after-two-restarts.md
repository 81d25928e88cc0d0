# Two restarts wrote a consumed file again

- **Found by:** an independent check, r2f 3.
- **Symptom:** While another sink stalled the job, a part was published after one restart, consumed, and published again after the next.
- **Cause:** A term without a commit leaves the lineage, and since `directory-restored-in-place.md` its file cursor is then ignored.
- **Fix:** Open. The lineage and the cursor equal those of a store and a directory that were restored together, where the part must be written.
  Undoing that fix would lose output instead of repeating it. A fix must store the terms without commits.
- **Test:** `test_two_restarts_without_a_checkpoint_repeat_no_consumed_file`, an expected failure.
