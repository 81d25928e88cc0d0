# Chunks of a repeated batch stalled the job

- **Found by:** an independent check, r3a 2. A regression of `record-identity.md`.
- **Symptom:** A custom sink divided the result of `repeat` between two equal rows, and every retry raised `ValueError`. A chunk that equaled an earlier one was skipped.
- **Cause:** The copies of a record had no identity, so an equal row looked like a retry.
- **Fix:** Each copy has an index, which `take` preserves. It is part of the selection's ID, and a call with only new copies is no retry.
- **Test:** `test_chunks_can_divide_the_equal_copies_of_a_record`.
- **Cost:** One more tuple for each row of a custom sink's part, until that is published.
