# The results of a sparse source were late in a shared window

- **Found by:** an independent check, eventtime N1.
- **Symptom:** A window, timer or `sort_by_time` on a sparse source fed a window together with a busy source. None of 3
  results was counted live, and all were in the replay.
- **Cause:** The first operator kept its result until its source had another record, but was idle for the second.
- **Fix:** An operator never passes a result that an idle input still holds. That input's watermark advances to its pending
  windows and timers once the busy input has reached them, less its own `max_delay_s`. Holding the shared window instead
  would keep it open without end. Following the busy input all the way would make the whole buffer of a stalled source late
  in its own window too.
- **Test:** `tests/cluster/coordinator/test_idle_operators.py`.
- **Cost:** A record that comes after its source's idle timeout is now late in the one window that was flushed. Before, that
  window's result was late instead.
- **Retest:** an independent check (retest2 1) found that cost also above `sort_by_time` and timers, where nothing had been lost. Only a window below now causes a flush.
