# A mirror's archive lost its last records at each rotation

- **Found by:** an independent check, r3i 1.
- **Symptom:** With `pattern="app.jsonl"` on a mirror of `app.1.jsonl.gz`, 200 of 500 records were missing, without a warning.
- **Cause:** An archive whose name the pattern omits counted only if it had exactly the size of the followed file.
- **Fix:** It also counts if it starts with all of that file, and those are several lines.
- **Test:** `test_mirrored_archive_with_an_omitted_name_is_read_to_its_end`
- **Cost:** None.
