# An open transaction made other partitions idle

- **Found by:** an independent check, s1-connectors 5.
- **Symptom:** A producer stopped for 30 s with a transaction open in one partition. 23 of the 60 records that it then
  flushed were late.
- **Cause:** A blocked partition was kept from being idle by counting as input. The silence was therefore no outage, and
  the other partition became idle.
- **Fix:** Series and sources store when they were last blocked, apart from their last input. That restarts their own
  idle timeout only.
- **Test:** `tests/cluster/coordinator/test_blocked_partitions.py`.
- **Cost:** One more stored field for each series and source.
