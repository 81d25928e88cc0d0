# The due timers of one key exhausted memory

- **Found by:** an independent check, eventtime N17.
- **Symptom:** A key's timer emitted 10 kB a second, and its next record was a day later. The job failed for memory without end.
- **Cause:** A record fires all due timers of its key in its own epoch, and an epoch cannot be smaller than one record.
- **Fix:** If those timers exceed the epoch's budget of memory or time, the worker abandons it and reports the record's watermark.
  The sources, windows and timers above then stop before that record, until the operator's watermark has fired the timers in
  bounded steps. Holding the record in state was rejected: many held keys together would again be unbounded.
- **Test:** `tests/engine/worker/test_timer_backlog.py`.
- **Cost:** One rollback per such gap. If a silent partition holds the watermark, the record is tried again after 45 s, which
  can fail for memory until that partition is idle.
