# A rotation during a rescale made two partitions of one file

- **Found by:** a review.
- **Symptom:** A file that was copied or compressed during a rescale became two partitions, which failed the job or repeated it.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** The one that was never opened is empty.
- **Test:** `test_file_that_two_owners_discover_around_a_rotation_is_read_once` in `tests/engine/connectors/test_file_copies.py`.
