# The flush after a partial stall counted as a spike

**Found by** a simulation (K33).

**Symptom.** Half of the input stalled for 40 s, and was flushed in 10 s. The job was sized for three times its traffic.

**Cause.** Only a fall below 1% of the rate counted as a stall.

**Fix.** `partial_stalls.py` counts the records that are missing after a sudden fall by a sixth or more. If the rate exceeds its earlier level
within 5 s of the fall's end, that many records count as backlog. The fall must last for three samples and 5 s: single samples of regular
batches otherwise lowered the estimate. A fall of over 2 minutes, or longer than the level before it, is a change of the traffic.

**Tests.** `test_flush_after_a_partial_stall_is_not_demand`, `test_flush_of_some_producers_is_not_demand`,
`test_rise_beyond_the_records_of_a_partial_stall_is_demand`.

**Cost.** A real spike directly after such a fall has the same arrivals. It gets the subtasks of a backlog until the missing records are used up, for at most 15 s.

**Still open.** A flush that could take over 15 s counts as traffic. With a limit of a minute, traffic that really alternated between half
and 1.5 times its rate lagged 24 s instead of 4. The two cannot be told apart, and only this answer keeps both fresh.
