# A join used expired prices after a stalled append

- **Found by:** the promise check, seed 1011, on an overloaded machine.
- **Symptom:** 1,159 joined records within 10.6 s of event time differed from the replay, because expiry timers fired after them.
- **Cause:** The producer writes each append in two parts with one event time, and stalled between them. The second part counted as a flush
  after an outage, so the other partitions counted as lagging. Until each had a new record, no record fired timers beyond their last times.
- **Fix:** Only a record that was created during the silence shows an outage. Overdue records in order, with the series' last event time and within 1 s of the last input,
  are a stalled append. The series' next time decides: if that is overdue too, it was the start of a flush.
- **Test:** `tests/cluster/coordinator/test_stalled_append.py`.
- **Cost:** One stored field per series. A series that buffered only such records in an outage no longer holds timers for the others, like one that buffered none.

An append with several event times, or that stalls before its first complete record, still counts as [a flush](stall-or-silence.md).
A first version excused the latter too. It split a session when a real flush had one record from the start of the outage and one from its last 2 s.
