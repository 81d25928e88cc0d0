# A message timestamp in microseconds became an event time

- **Found by:** an independent check, a lead of s1-connectors.
- **Symptom:** With `use_message_time`, such a record was processed with a time thousands of years ahead.
- **Cause:** Only times from the `time` option were checked.
- **Fix:** Message times have the same limit of a day ahead.
- **Test:** `test_message_time_in_microseconds_is_a_dead_letter` in `tests/engine/connectors/test_kafka_logs.py`.
- **Cost:** Such records are now dead letters.
