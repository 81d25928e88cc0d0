# A branch that was added to a job of 0.1 got its watermark

- **Found by:** an independent check, operations 12.
- **Symptom:** A job was cancelled under 0.1 and resubmitted with a new source and window over older data. All 40 records
  were late.
- **Cause:** Format version 1 has one watermark, which was given to every operator of the current graph.
- **Fix:** Only the sources that have partitions in the checkpoint get it, and the operators whose group has a state size
  there. Without sizes, those below such a source do.
- **Test:** `test_only_operators_that_existed_get_the_watermark_of_format_version_1` in
  `tests/cluster/coordinator/test_epochs.py`.
- **Cost:** None.
