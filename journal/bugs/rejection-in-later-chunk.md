# A rejection in a later chunk names the wrong record

- **Found by:** an independent check, r2j 5.
- **Symptom:** The table rejected record 13. Record 3 became the dead letter, and 13 was in neither output.
- **Cause:** `Publisher._reject_records` applies a chunk's indexes to the whole part. The omission then shifts the rejected record into a published chunk.
  Release 0.4 loses the later chunks instead.
- **Fix:** The publisher converts unchanged `reasons` through the chunk's indexes in the part. For a built chunk, the job stalls with an explanation.
- **Test:** `test_dead_letter_of_a_later_chunk_has_the_rejected_record`.
- **Cost:** A sink that builds its chunks must convert the error to use `--dead-letter`.
