# Rotated files held the watermark too briefly or too long

- **Found by:** an independent check, eventtime N2, N5 and N19.
- **Symptom:** After a rotation between two flushes, 12 of 18 records were late, and 11 of 12 of a source that had no file
  yet. With a file per flush, 7 records were late after an outage, and every flush split a session. After a new dated file,
  no window closed for `idle_timeout_s`.
- **Cause:** Watermark, last input and lag were kept per partition. A finished file had none, the first read of a file was
  not measured, and a source without partitions was idle at once.
- **Fix:** They belong to the series. A file that is read to its end has the watermark of its series, a series without an
  open file holds it until its timeout, and so does a source that has had no partition.
- **Test:** `test_series_without_a_partition_holds_the_watermark_until_its_timeout` and the three tests after it in
  `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** Deleting a series' last file no longer releases the watermark before `idle_timeout_s`. An empty source delays a
  job's first windows by as much.
