# A directory that was restored in place lacked output

- **Found by:** an independent check, r2b 4. A regression of `consumed-output-files.md`.
- **Symptom:** A backup had committed but unpublished output. After the store and the directory's files were restored, that output was silently skipped.
- **Cause:** The directory kept the cursor from the publication after the backup, and without later output it was not ahead of the store.
- **Fix:** A cursor names the term that published it, and counts only if the store has that term. A stopped cluster's backup lacks every later one.
- **Test:** `test_directory_that_is_restored_in_place_gets_the_unpublished_output_of_the_backup`.
- **Cost:** A term that ends before its first checkpoint looks the same, so a second crash right after a takeover can repeat a consumed file.
