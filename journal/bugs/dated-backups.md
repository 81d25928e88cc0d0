# Two kinds of copy were read again

- **Found by:** a review of the fixes of files 7 and 8.
- **Symptom:** With `rsync --backup` and `--suffix=.DATE` or `--backup-dir`, each transfer repeated the whole file. With several workers, so did a
  copy named `app.1.jsonl` if an earlier file of that name had the same header.
- **Cause:** The backup looked like a rotation. The copy was examined by the owner of the earlier file, which lacks the proof of its original.
- **Fix:** A rotation writes the new file after it renames the old one, and a transfer before; the change times show which happened. A file that has the
  prefix of no partition of its name, but that of a partition of `app.jsonl`, is examined by the owner of the latter.
  A copy that is written after the rename (`cp --backup`) equals a rotated log that repeats its lines, so it is still read whole.
- **Test:** `tests/engine/connectors/test_file_copies.py`. The expected failure wrote the copy after the rename, which rsync does not do; its replacement writes it before.
- **Cost:** Each worker holds one more prefix per partition in memory.
