# A stalled input scales up the stages below timers

- **Found by:** a rerun of a case of an independent check, r2g. It is a regression of [counting delayed timers as due](in-band-due-timers.md).
- **Symptom:** A producer flushed 15 s of heartbeats that postpone session timers. A stage below them that was 5% busy grew from 1 to 7 subtasks
  in 9 of 10 runs, and mostly had 7 at the end, 35 s later.
- **Cause:** The metric counts the timers that the records which were read ahead will postpone. Without that count, 3 of 3 runs kept 1 subtask.
- **Fix:** The timers ahead of the input watermark count only up to twice the recent firings per unit of event time. If none is postponed, all count as before.
- **Tests:** `tests/engine/worker/test_firing_rate.py` and `test_stage_below_postponed_timers_keeps_its_size_after_a_stall`.
- **Cost:** A burst of timers counts only from its first firing.
