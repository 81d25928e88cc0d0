# The flush after a partial stall counts as a spike (open)

**Found by** a simulation (K33).

**Symptom.** Half of the input stalled for 40 s, and was flushed in 10 s. The job was sized for three times its traffic.

**Cause.** Only a fall below 1% of the rate counts as a stall.

**Failed fix.** A filter counted the records that were missing after a sudden fall by a sixth or more, which lasted from 5 s to 2 minutes.
If the rate exceeded its earlier level within 5 s of the fall's end, that many records counted as backlog, for a limited time.
With a limit of a minute, traffic that really alternated between half and 1.5 times its rate lagged 24 s instead of 4.
With 15 s, [a real rise after a dip was late](rise-after-a-dip.md), so the filter was removed.

**Still open.** Until a flush ends, its arrivals equal those of a real rise, which needs the opposite answer. Sizing for the rise costs node time, but keeps both fresh.

**Test.** `test_flush_after_a_partial_stall_is_not_demand`, an expected failure.
