# The end of a longer archive was lost

- **Found by:** an independent check, files 2.
- **Symptom:** The end of an archive that was longer than its finished file was lost.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** An archive is skipped only if it has the file's size and end. The proof remembers it, and a gzip trailer spares the decompression.
- **Test:** `test_compressed_generation_that_is_longer_than_its_finished_file_is_continued` in `tests/engine/connectors/test_file_copies.py`.
