# One record from a fast clock fired other keys' timers

- **Found by:** an independent check, eventtime N9.
- **Symptom:** A record that was 5 minutes ahead ended the session of the next record's key. If it followed a pause and a
  rollback followed it, 19 of 20 later clicks ended their own sessions.
- **Cause:** The first successor of an outlier inherited its time, since it takes two to identify it. After a pause the
  outlier was its own majority, so the checkpoint stored it as history, which is never reclassified.
- **Fix:** A record that is behind its series by more than `max_delay_s` inherits no more than the watermark accepts: the
  confirmed time, and the clock. A checkpoint keeps the times from a jump ahead of the clock, until the clock or 242 records
  have passed it.
- **Test:** `test_record_from_a_fast_clock_fires_no_timer_of_its_successors` in
  `tests/engine/connectors/test_event_order.py`.
- **Cost:** Two vector operations per read, and up to 3 kB in the state of a series after such a jump. The record still fires
  its own key's timer, as documented.
