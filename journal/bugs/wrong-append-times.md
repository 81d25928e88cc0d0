# Past records were implausible by their append time

- **Found by:** an independent check, eventtime N16 and connectors 16.
- **Symptom:** A day of records in a file that was dated 8 hours before its end gave 16 of 24 sessions. A Kafka source
  without `time` was unhealthy after a stop of 10 minutes, since its records are dated when they are read.
- **Cause:** A time over 10 minutes after the file's or message's time was implausible, unless the partition had already
  passed that.
- **Fix:** The append time counts only where at least half of the remaining records of the read precede it. That is never so
  for a file in time order, or for records that are dated when read.
- **Test:** `test_records_in_time_order_are_plausible_at_any_file_time` and the test after it in
  `tests/engine/connectors/test_event_order.py`.
- **Cost:** A wrong time in the past that is the very last of an old file now moves the watermark, like any jump at a
  partition's end.
