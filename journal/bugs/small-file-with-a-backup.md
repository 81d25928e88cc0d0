# A small file with a copied backup was read again after each transfer

- **Found by:** an independent check, r2c 2.
- **Symptom:** After `cp -p app.jsonl app.jsonl.DATE` or `gzip -c`, a longer copy of a file of up to 8 KiB was read whole, without a warning.
- **Cause:** [The rule for files with only a header](header-only-generation.md) made the file continue in its backup.
- **Fix:** That rule is undone. Both cases leave the same directory: a copy under a rotated name, and a new file that starts with all of it.
  The manual promises that a longer copy continues, and the other case omits only a repeated header, although it can also reorder two generations.
- **Test:** `test_small_file_with_a_copied_backup_continues_in_its_longer_copy`.
- **Cost:** The header after a generation without records can be skipped again.
