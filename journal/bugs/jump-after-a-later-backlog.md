# Records overtook results after a pause that followed a backlog

- **Found by:** random graphs on real processes, seed 234, in two runs of two.
- **Symptom:** The input paused for 4 s around a rescale. An operator with [in-band timers](../in-band-watermarks.md) then missed timers that its replay fired.
- **Cause:** All recent records had been read late, so the next one counted as a jump and held the watermark. Records waited for that only after an attempt's first backlog.
- **Fix:** They also wait after any later backlog, and after a handover.
- **Test:** `test_jump_after_a_backlog_waits_for_its_confirmation` in `tests/engine/worker/test_in_band_order.py`.
- **Cost:** In such a job, a pause of the input at that moment delays the next records by up to 10 s.
