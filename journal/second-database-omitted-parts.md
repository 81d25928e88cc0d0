# A second database that got only some parts stopped the job

- **Found by:** a review of `constructed-part-failover.md`. A regression of `sink-receipts.md`.
- **Symptom:** A `PostgresSink` subclass passed some parts to another database too. It then repeated its output without end.
- **Cause:** That database lacked the previous part's cursor, which looked like a loss, and the repetition omitted that part again.
- **Fix:** Open. An attempt recorded each later part in every database that a worker had verified. An empty one still failed the repetition's first check,
  and passing it would give a newly added database the job's whole history. Not verifying other databases would hide their failovers. Each needs its own receipt.
- **Test:** `test_second_database_need_not_get_every_part`, an expected failure.
