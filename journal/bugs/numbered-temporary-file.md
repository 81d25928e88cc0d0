# A file that was replaced through a numbered name was read again

- **Found by:** an independent check, t3b 7; a regression against 0.4.
- **Symptom:** Ten replacements a second through `events.jsonl.PID` gave about 500 records for 200.
- **Cause:** The partition continued in the longer temporary file, as in a mirror's rotated one. The file under the first name then counted as a new generation.
- **Fix:** A partition prefers its own name to a longer rotated copy of it. It returns to that name if the copy vanishes without a successor. The proof stores the copy's inode, so that rule also holds after a restart.
- **Test:** `test_listed_temporary_file_with_a_process_id_is_continued_by_a_later_replacement` and the next test, and `test_listed_temporary_file_is_continued_after_a_restart`.
- **Cost:** A proof grows by 1 to 9 bytes.
