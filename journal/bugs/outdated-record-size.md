# A stalled restart misjudged the record size

- **Found by:** an independent check, r3k 4.
- **Symptom:** A job reported 4,458 records/s instead of 105.
- **Cause:** Before its first read, a partition was sampled once, at its first unread bytes.
- **Fix:** Each estimate samples the range that it counts: the arrivals or the backlog, in up to 16 evenly spaced blocks.
- **Test:** The last two tests of `tests/engine/connectors/test_unread_size.py`
- **Cost:** Until an attempt has read a record, each report reads up to 512 KiB of each file that has grown.
