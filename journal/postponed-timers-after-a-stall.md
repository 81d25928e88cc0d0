# A stalled input scales up the stages below timers

- **Found by:** a rerun of a case of an independent check, r2g. It is a regression of [counting delayed timers as due](in-band-due-timers.md).
- **Symptom:** A producer flushed 15 s of heartbeats that postpone session timers. A stage below them that was 5% busy grew from 1 to 7 subtasks
  in 9 of 10 runs, and mostly had 7 at the end, 35 s later.
- **Cause:** The metric counts the timers that the records which were read ahead will postpone. Without that count, 3 of 3 runs kept 1 subtask.
- **Why it is open:** No fix was tried. An undo would leave jobs with slow stages below their timers late for a minute.
- **Test:** `tests/known_issues/test_timer_bursts.py` is expected to fail.
