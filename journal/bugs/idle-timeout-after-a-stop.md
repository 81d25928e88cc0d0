# After a stop, no partition became idle for as long as the stop had lasted

- **Found by:** an independent check, t4a, find 2. It was a regression of [storing idle timeouts](idle-timeouts-across-rollbacks.md).
- **Symptom:** With `idle_timeout_s=3` and a stop of 30 s, a partition that fell silent after the resumption held the windows for 32 to 42 s.
- **Cause:** The input of a stop may have arrived at its start, so the silence before the next input can be as long as the stop. That outage was subtracted
  from silences that count only from the resumption.
- **Fix:** Only the part of an outage after the time from which a silence counts is subtracted from it. That applies to series and to whole sources.
- **Test:** `tests/cluster/coordinator/test_idleness_after_a_stop.py`. In 140 random histories with stops or slow epochs, no watermark led that of the undisturbed run.
- **Cost:** None.
