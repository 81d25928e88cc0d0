# An edited archive beside its original was read

- **Found by:** an independent check, r3b, find 2. Release 0.4 has the symptom too.
- **Symptom:** `sed 3s/x/y/ app.jsonl.1 | gzip > app.jsonl.1.gz` repeated that generation, if the job listed the directory before `app.jsonl.1` was removed.
- **Cause:** The archive [is examined while its original exists](archive-hidden-by-a-plain-file.md), but the search for an edited copy skipped every file that was still in the directory.
- **Fix:** That search includes the plain file that has the archive's name, so the result is the same before and after its removal.
- **Test:** `test_edited_archive_beside_its_original_is_not_read`.
- **Cost:** None. The limits in the known issue "A rewritten archive can repeat or omit records" also apply while the original exists.
