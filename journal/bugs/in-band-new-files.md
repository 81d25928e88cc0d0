# A job committed nothing while new files kept appearing

- **Found by:** an independent check, r2a 1. It is a regression of the [in-band watermarks](../in-band-watermarks.md).
- **Symptom:** With a new input file every second, a job whose window results meet its records had no output for 30 s.
- **Cause:** A pending discovery held the watermark, and so stopped all records. The next file appeared before the previous one was admitted.
- **Fix:** As in other graphs, the records that were read before the file appeared continue. The watermark follows them, and cannot pass the cut.
- **Test:** `test_records_and_watermark_advance_while_a_new_partition_is_always_pending` in `tests/engine/operators/test_in_band_progress.py`.
- **Cost:** A new file's records can be late if they precede records that the job had read ahead before it appeared. They are in a faster job too.
