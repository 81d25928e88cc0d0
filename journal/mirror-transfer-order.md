# A mirror's generations were read out of order

- **Found by:** a review of the fix of files 10.
- **Symptom:** A listing between the transfers of `app.jsonl` and `app.jsonl.1` read the new file before the end of its predecessor.
- **Cause:** Later files waited only while one of rsync's temporary files existed.
- **Fix:** If a rename replaces the latest file of a series that grew or has rotated files, later files wait up to 5 s for its rotated version.
  A first file that never grew cannot be told from a batch that a producer renames onto one name. There the next batch would replace a file that waits, so it is read at once.
- **Test:** `test_mirrored_successor_waits_for_the_rotated_versions` in `tests/engine/connectors/test_file_copies.py`.
- **Cost:** A mirror that omits rotated files is read 5 s later after each rotation.
