# A rollback restarted the wait at a jump that was read ahead

- **Found by:** a review of the [in-band watermarks](../in-band-watermarks.md).
- **Symptom:** Two series of a backlog ended in jumps. After a rollback or handover, the second jump waited for another 10 s.
- **Cause:** A series stored when its taken records were read. Those that it had only read ahead became recent again when they were read a second time.
- **Fix:** While an unconfirmed jump is pending, the series also stores how many records it has read ahead, and when.
- **Test:** `test_fault_does_not_restart_the_wait_at_a_jump` in `tests/engine/worker/test_in_band_order.py`.
- **Cost:** Two stored fields per series. A read after the last checkpoint is still repeated, like all work.
