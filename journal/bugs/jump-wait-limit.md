# A backlog could wait for the last jump of every series

- **Found by:** a review of [the wait at jumps](jump-after-a-later-backlog.md).
- **Symptom:** A replay of 20 short series that ended one after another took 75 s of virtual time, and more series would have added more waits.
- **Cause:** Each series' end is read only when the merge nears it, so each could start a new wait of 10 s.
- **Fix:** The related sources wait at most 30 s in one backlog.
- **Test:** `test_backlog_does_not_wait_for_the_last_jump_of_each_of_many_series` in `tests/engine/worker/test_in_band_order.py`.
- **Cost:** After that, the records of a jump can overtake results, as they can beside any series that has ended.
