# Other sources cancelled the rule for outages

- **Found by:** an independent check, eventtime N4 and N7.
- **Symptom:** After an outage of all inputs of a window, buffered records were late if the sources differed in
  `max_delay_s`, if one also fed another window, or beside a lookup without `time`.
- **Cause:** The ends of sources were compared by their watermarks. A source had one idle flag for all operators. A source
  without `time` counted as having input in every epoch.
- **Fix:** Ends are compared in event time. Idleness and outages are kept per operator, over its own sources. Only records
  count as input.
- **Test:** `test_outage_keeps_the_larger_max_delay_of_two_sources`,
  `test_outage_of_an_operator_does_not_depend_on_the_sources_of_another` and
  `test_source_without_event_times_ends_an_outage_only_with_records` in `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** A window over a silent source with `time` and a silent one without stays open until either has a record.
