# A restart between chunks duplicated a row after a dead letter

- **Found by:** an independent check, r2f 7.
- **Symptom:** A deterministic sink that wrote chunks of five stored one row twice.
- **Cause:** An inherited part included its committed dead letters until the sink rejected one again, so the chunk boundaries shifted.
- **Fix:** If dead letters are allowed for the epoch, the committed ones are omitted before a custom sink gets the part.
- **Test:** `test_restart_after_a_dead_letter_keeps_the_chunk_boundaries`.
- **Cost:** One search of the log before such a part.
