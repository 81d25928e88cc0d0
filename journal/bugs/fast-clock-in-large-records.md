# A run of large records from a fast clock made later ones late

- **Found by:** a review of [the lookahead at jumps](fast-clock-in-a-slow-job.md).
- **Symptom:** If 32 MiB held fewer than 242 records per series, a long run that was dated ahead moved the watermark.
- **Cause:** The reader stopped looking for successors at that size, and treated the jump as real.
- **Fix:** It takes the records, but the watermark stays before the jump until 242 successors are read or the series has no more.
  Checkpoints and handovers store those records as unconfirmed. Reading only the times ahead was rejected: a Kafka reader that seeks back loses its proof.
- **Test:** `tests/engine/operators/test_truncated_lookahead.py`.
- **Cost:** In such a backlog, windows close up to 242 records after a real gap. The run still delays its own series in the merge.

It stays [partly](known-fast-clock-in-large-records.md) open for [in-band watermarks](../in-band-watermarks.md). There a result must precede the first record after a real gap, and follow it
after a fast clock. Only records beyond the memory limit tell which it is. Gaps are far more common, so the watermark follows the jump.
