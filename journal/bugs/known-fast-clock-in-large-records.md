# An in-band watermark followed a fast clock that the series had shown

- **Found by:** a review of [the known issue for large records](fast-clock-in-large-records.md).
- **Symptom:** A run from a fast clock that exceeded the lookahead moved an in-band watermark, and later records were late.
- **Cause:** Such a watermark never waited for a jump's successors, so that results keep their position after a real gap.
- **Fix:** It waits if the series has had a record out of order, or is ahead of the clock. The position of results is not promised for such input.
- **Test:** `test_run_from_a_known_fast_clock_moves_no_in_band_watermark` in `tests/engine/operators/test_truncated_lookahead.py`.
- **Cost:** In a backlog of large records that are out of order, results can follow up to 242 records after a real gap.

It stays open if the run is the series' first disorder, and its times have passed when it is read.

## Two failed fixes

Both were built, and passed the expected failure.

- **The watermark always waits for the successors.** Results then follow the records after every real gap in ordered input, unlike in a live run.
  `test_in_band_watermark_follows_a_gap_in_ordered_input_at_once` fails.
- **Beyond 32 MiB the reader keeps only the times, and reads the records again when it takes them.** A Kafka reader then seeks back in each epoch, and drops the history of what it read.
  After a truncation it skipped 30 of 700 new records. A backlog of 600 records took 5.5 s instead of 1.0 s.
