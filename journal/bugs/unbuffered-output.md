# Unbuffered output was truncated silently

- **Found by:** an independent check, t3b 2.
- **Symptom:** With `PYTHONUNBUFFERED=1`, `read` printed 14,267 of 50,000 lines after a suspension, and exited with 0.
- **Cause:** Standard output is then a raw file, whose short writes nothing repeats.
- **Fix:** Every command writes through a line-buffered stream in that case.
- **Test:** `test_read_fails_after_a_short_write_to_unbuffered_output`
- **Cost:** None.
