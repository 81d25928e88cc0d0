# The filter for fast clocks depended on the job's speed

- **Found by:** an independent check, eventtime N3.
- **Symptom:** A backlog had 16 consecutive records that were 10 minutes ahead. At 5 ms per record, 440 later records were
  late, and none in a fast job.
- **Cause:** A small record limit shortened the lookahead to 18 records, to bound the memory of large ones. A slow job has a
  small limit too.
- **Fix:** Before a cut or its watermark follows a jump, that series reads all 242 successors. The bound is now the size
  itself: 32 MiB of records per source and worker.
- **Test:** `test_fast_clock_in_a_backlog_makes_no_record_late_at_any_record_limit` in
  `tests/engine/connectors/test_event_order.py`.
- **Cost:** That memory, and parsing 242 records of each series before a new job's first cut. Beyond 32 MiB, as with records
  of over 130 kB, only shorter runs are recognized.
