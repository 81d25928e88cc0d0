# A mirror's omitted archive lost its last records

- **Found by:** an independent check, r3k 1 and 3.
- **Symptom:** With `pattern="app.jsonl"`, the end of `app.1.jsonl.gz` was not read if it was listed before `app.jsonl` was replaced, or if that file had one record.
- **Cause:** The archive was checked once, although the result depends on the file that has the name `app.jsonl`. A single line always counted as a header.
- **Fix:** An omitted archive that extends a followed file is checked again whenever that name's file changes. A single line is no header if the successor starts with another.
- **Test:** `test_mirrored_archive_that_is_listed_beside_its_original_is_read` and the four after it.
- **Cost:** Such an archive is decompressed once more. After a file with one record, the rest waits for the successor's first line.
