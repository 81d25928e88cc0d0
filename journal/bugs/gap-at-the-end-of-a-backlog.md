# A pause near the end of a catch-up counted as a jump

- **Found by:** a review of [the random graphs that differed from their replays](random-graphs-after-a-gap.md).
- **Symptom:** After a stop or a slow epoch, records that followed a pause of the input preceded results that they follow in a replay. Windows closed up to 10 s late.
- **Cause:** A jump is a record that leads the clock by more than the last 242 did when they were read. In a backlog all of those were read late.
- **Fix:** At the end of a partition, a record that is as old as the series' records usually are on arrival is no jump. Checkpoints already store that delay.
  A series that has had records out of order keeps the earlier rule.
- **Test:** `tests/cluster/coordinator/test_backlog_gaps.py`.
- **Cost:** If a series begins to lag during a stop, and the first record ever from a fast clock ends its backlog with a time in the past, the watermark follows that record.

**It is undone.** An independent check, r3c 1, showed that one outlier at the end of a catch-up then moved the watermark at once, and made timely records late.
Another order of results loses nothing, so that bug stays, and the first test is expected to fail.
