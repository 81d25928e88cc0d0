# A join used expired prices after a stalled append

- **Found by:** the promise check, seed 1011, on an overloaded machine. It stays open, as a case of [a stall or silence](stall-or-silence.md).
- **Symptom:** 1,159 joined records within 10.6 s of event time differed from the replay, because expiry timers fired after them.
- **Cause:** The producer writes each append in two parts with one event time, and stalled between them. The second part then counts as a flush
  after an outage, so the other partitions count as lagging. Until each has a new record, no record fires timers beyond their last times.
- **Fix:** None. The input was in time order, but the same prefix could continue with buffered prices.
- **Test:** `tests/known_issues/test_stalled_append.py`, which has the same results on 85c4b5f.
