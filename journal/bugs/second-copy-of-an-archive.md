# A second copy of an archive counted as a new generation

- **Found by:** an independent check, r2c 4.
- **Symptom:** A generation was read twice, with a warning, after `zcat app.jsonl.2.gz > app.jsonl.2` and a rotation during a stop,
  or if a mirror without times wrote `.2.gz` over 5 s before it replaced `.1.gz`.
  So was one that was copied or compressed with a new time, after `cp -r` or `touch` had given several generations one time.
- **Cause:** [The rule for equal generations](equal-generations.md) accepted any newer file with a name of the same format, and took any file with the original's time for the original.
- **Tried:** Requiring the name to follow those of all older generations. That corrected the reported cases, but a new copy of `app.jsonl.1` was still read.
- **Fix:** The rule is undone, with its fields in the proof; no release stored them. Copies of generations are far more common than generations with identical bytes.
- **Test:** `test_second_copy_of_an_archive_is_not_read` and `test_rewritten_generation_that_shared_its_time_with_others_is_not_read`.
- **Cost:** A generation that equals an earlier one can be skipped again.
