# A submitted file was skipped after a rotation to a numbered name

- **Found by:** an independent check, r3b, find 3.
- **Symptom:** If logrotate's `extension` renamed `app.jsonl` to `app.1.jsonl` between `submit` and the job's first listing, it was skipped, or read beside its successor.
- **Cause:** Such a name counts as a generation only once a partition has been renamed to its format, and the job had no partition yet.
- **Fix:** The checksums of the submission show that format, if exactly one file matches them. Several matches may share only a header.
- **Test:** `test_submitted_file_that_gets_a_numbered_name_is_read` and the next three.
- **Cost:** The first listing reads each submitted file's checksums once more, and the first 4 KiB of every generation of one that was rotated.
- **Open:** A file that had only its header at the submission can match several. An expected failure of "A header can confuse omitted numbered files" shows it.
