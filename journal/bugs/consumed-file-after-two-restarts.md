# Two restarts wrote a consumed file again

- **Found by:** an independent check, r2f 3.
- **Symptom:** While another sink stalled the job, a part was published after one restart, consumed, and published again after the next.
- **Cause:** A term without a commit leaves the lineage, and since `directory-restored-in-place.md` its file cursor is then ignored.
- **Fix:** The lineage keeps such a term. It has no epoch, since the next term starts at the same one. A restored store still lacks the terms after its backup.
- **Test:** `test_two_restarts_without_a_checkpoint_repeat_no_consumed_file`.
- **Cost:** About 20 bytes in the job's state for each such term, as for any other.
