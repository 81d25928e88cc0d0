# A real rise after a dip was late for about 30 s

**Found by** an independent check, r2h 3. It was a regression.

**Symptom.** The rate was 100 records/s, 30 for a minute, and then 450. Output was over the target for 29 to 35 s instead of 4 to 18 s, in 6 runs each,
with three or four rescales instead of mostly one.

**Cause.** The filter for [the flush after a partial stall](partial-stall-flush.md) counted up to 15 s of the rise as backlog, so the first scale-up was too small.

**Still open.** Reverting "Count the flush after a partial stall as backlog" gave 12 and 13 s in two runs, and passed the policy's tests,
except that `test_fleet_spikes` did not finish in time. It should be reverted: late output is worse than the oversizing that the filter prevents.

**Test.** `test_rise_after_a_dip_lags_under_five_seconds`, an expected failure. Its lag is 8.7 s, and 4.4 s without the filter.
