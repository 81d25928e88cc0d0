# Timely records waited at a jump after a recovery

- **Found by:** an independent check, r2a, as a lead. It is a regression of the [in-band watermarks](../in-band-watermarks.md).
- **Symptom:** After a rollback, a handover or a backlog, a gap in one series stopped all related sources for up to 10 s.
- **Cause:** Records [waited for the confirmation](jump-after-a-later-backlog.md) of any such jump, so that results keep their position.
- **Fix:** They wait only in a new source's first backlog, or if all input is over 10 minutes old. That undoes the wait for running jobs.
- **Test:** `test_recent_records_wait_at_a_jump_only_in_the_first_backlog` in `tests/engine/operators/test_in_band_progress.py`.
- **Cost:** After such a gap, records can again precede results that they follow in a replay. The known issue says so.
