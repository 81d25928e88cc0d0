# A rewritten archive repeated or omitted records

- **Found by:** an independent check, retest2 5; [its fix](rewritten-archives.md) left these cases.
- **Symptom:** An archive that was edited in its first 4 KiB was read again. Unread records after read files in one archive were skipped with a warning.
- **Cause:** Only the start of an archive identified its original, and every partition began at offset 0.
- **Fix:** The last 4 KiB identify it too, and so does a first line that one file of the series has, if no rotation can have produced the archive.
  Reading the end of a concatenation as a partition with a start offset [repeated records](concatenation-end-repeated.md), and was undone; that case is open.
  The test found that after a rescale the first member continued in the concatenation; it no longer does.
  An archive whose first line is shared or edited, and whose end is edited too, has nothing in common with a proof, which holds only checksums. It is read, which loses nothing.
- **Test:** `tests/engine/connectors/test_file_archives.py`.
- **Cost:** None measured.
