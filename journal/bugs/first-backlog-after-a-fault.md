# A fault in a replay let records overtake results

- **Found by:** a review of [the random graphs that differed from their replays](random-graphs-after-a-gap.md).
- **Symptom:** After a rollback or a handover in a job's first backlog, the records after a pause near its end preceded results that they follow live.
- **Cause:** Recent records [wait at a jump only in the first backlog](jump-wait-in-a-recovery.md), and only the first reader knew that it was in that backlog.
- **Fix:** Checkpoints and handovers keep that with each series, until its reader has been caught up for 10 s.
- **Test:** `test_first_backlog_continues_after_a_fault_unless_it_had_ended` in `tests/engine/operators/test_in_band_progress.py`.
- **Cost:** One stored field per series. The wait of up to 10 s now also occurs in a first backlog that had a fault.
