# A real rise after a dip was late for about 30 s

**Found by** an independent check, r2h 3. It was a regression.

**Symptom.** The rate was 100 records/s, 30 for a minute, and then 450. Output was over the target for 29 to 35 s instead of 4 to 18 s, in 6 runs each,
with three or four rescales instead of mostly one.

**Cause.** The filter for [the flush after a partial stall](partial-stall-flush.md) counted up to 15 s of the rise as backlog, so the first scale-up was too small.

**Fix.** The filter is removed: late output is worse than the oversizing that it prevented.

**Test.** `test_rise_after_a_dip_needs_one_rescale_and_lags_under_five_seconds`. Its sizes were 1, 7 and 22 with a lag of 8.7 s, and are 1 and 12 with 4.4 s.

**Cost.** A job is again sized for the rate of a flush after a partial stall.

On a real cluster, two runs without the filter were over the target for 12 and 13 s, with three rescales each.
