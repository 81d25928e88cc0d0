# A short broker outage broke the event-time merge

- **Found by:** an independent check, s1-connectors 3.
- **Symptom:** With a broker that was down for 0.3 s or answered in 1.3 s, up to 42,196 of a backlog's 100,000 records
  were at a wrong position.
- **Cause:** One failed or late reply made a partition blocked, and the merge did not wait for blocked partitions. A
  slow fetch beside an open transaction had the same effect.
- **Fix:** The merge waits `idle_timeout_s` for any partition with known unread offsets. It waits 10 s for an
  unavailable one without any, as after a restart. The wait is bounded because the other partitions must be read while
  one has no leader.
- **Test:** `test_merge_waits_for_a_slow_or_unavailable_partition` in `tests/engine/operators/test_source.py`.
- **Cost:** A leaderless partition delays the merge by those timeouts, once in each attempt.
- **Open:** No fix is possible for a longer outage. The manual promises both the merged order and that other partitions are read while one has no leader. A record
  that is read during the outage overtakes any older one of the missing partition, so one promise must yield. Nothing is lost, since that partition holds the watermark.

## Two failed alternatives

- **Waiting without a timeout** was built. It keeps the order, and passes the expected failure. But one partition without a leader then stops all related sources for as long as that lasts,
  against the manual. Two cases of `test_merge_waits_for_a_slow_or_unavailable_partition` fail. No finite timeout serves both: until it ends, a leader that returns 1 s later and one that never does look alike.
- **Holding only the timers** was not built, since it is wrong for ordinary input. If each key has one partition, as with Kafka's message keys, its records must fire its timers during the outage.
  If a key also has records in the missing partition, they must not. The readable partitions are [equal in both cases](stall-or-silence.md).
