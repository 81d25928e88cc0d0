# A new file's first records were late beside a partition that was ahead

- **Found by:** an independent check, r2g 1. It was a regression of the fix for [new files that stopped the output](in-band-new-files.md).
- **Symptom:** In a slow job whose window results met its records, new files of a backfill beside a live file had about 140 late records, without a fault.
- **Cause:** A pending partition limited only the cut, to the latest record of any partition. The lower partitions continued, and raised the watermark.
- **Fix:** The proposals tell how far each reader has read. A pending partition holds the source's in-band watermark at the lowest such time before
  it appeared. A limit per reader would not do, since only one reader finds the partition. In a backlog, the cut also stays within what all series
  had read by then, so that no record overtakes a result that is held.
- **Test:** `test_new_partition_holds_the_watermark_beside_a_partition_that_is_ahead` and the next in `tests/engine/operators/test_in_band_progress.py`.
- **Cost:** Such a job's windows, and its backlog, wait for each new partition's admission.
