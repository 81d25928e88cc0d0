# A Parquet time column dropped offsets

- **Found by:** an independent check, a lead of t3b.
- **Symptom:** 01:30+02:00 was stored as 01:30.
- **Cause:** PyArrow ignores the offset of a `time`.
- **Fix:** It is converted to UTC, like a `datetime`.
- **Test:** `test_parquet_stores_a_time_with_an_offset_in_utc`
- **Cost:** One conversion per value of such a column.
