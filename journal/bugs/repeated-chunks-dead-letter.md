# A dead letter in repeated chunks lost another row

- **Found by:** an independent check, r3j 3.
- **Symptom:** A valid row was neither in the table nor a dead letter.
- **Cause:** A retry numbers calls with repeated records again. The dead letter had moved the chunks' boundaries, so a cursor skipped a chunk with other rows.
- **Fix:** The calls from before a dead letter keep their indexes. Each of their rows, identified by record and copy index, is left out of the retry once.
- **Test:** `test_dead_letter_in_chunks_of_a_repeated_batch_loses_no_other_row`, and the next one.
- **Cost:** None without dead letters. The rejected record's rows in earlier chunks stay in the table.
