# A Flink source was repeatedly scaled below its input

- **Found by:** an independent check, interfaces 12.
- **Symptom:** At constant traffic, a source of 4 partitions went from 4 readers to 1 or 3, lagged, and returned to 4,
  again and again: 4 and 8 times in 50 and 17 minutes on the mock, at `--time-scale 30`.
- **Cause:** Busy time was the only evidence of capacity. (a) It omits a reader's wait for its fetcher thread. (b) Its mean
  hides a reader with two partitions. The policy's findings of saturation and skew end soon after the scale-up.
- **Fix:** `flink/source_limits.py`. If a reader's backlog grows without backpressure until the source is scaled up, the
  rates of that reader and of the source are stored as a limit. No scale-down by the default policy goes to a size that a limit
  excludes. A limit never causes a scale-up. It ends after a week, with the job's ID, or once a reader is clearly faster,
  so a slow broker leaves none. The limit of a busy reader follows the cost per record.
- **Test:** `tests/flink/test_source_limits.py`, for both halves.
- **Cost:** If a limit is raised outside Flink and no catch-up shows it, the source keeps its readers for up to a week.

## The first scale-down stays

The reported reader fetches at most 50 records per 100 ms, and at 4 readers gets 37.5. With a maximum of 5,000 it would
execute the same instructions at the same times, so all its metrics would be equal, `pendingRecords` included. The first needs
4 readers and the second needs 1. Likewise, 4 and 12 partitions load 4 readers equally, and only 12 divide among 3.

Only a backlog tells them apart, and Flink's API cannot pause a source to make one. The alternative is never to give a reader
more than it has already read. A job in one slot sharing group would then never shrink at constant traffic, however idle it
is. The lag of one attempt loses no record, so that attempt is made, and stays a known issue.
