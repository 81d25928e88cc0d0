# A file that was empty at the submission lost its series

- **Found by:** an independent check, r3i 4.
- **Symptom:** After a rotation to `app.1.jsonl` before the first listing, it was read beside its successor, or skipped if it was compressed. One with only a header was skipped if `pattern` omitted that name.
- **Cause:** `submit` recorded no empty file, and only content identified the others.
- **Fix:** It records empty files, and inodes. A file with the inode that was born before the submission was renamed. A new numbered archive that `pattern` selects
  is a generation of an empty file unless another submitted file explains its name.
- **Test:** `test_empty_submitted_file_that_gets_a_numbered_name_is_read` and the next three.
- **Cost:** Up to 9 more bytes per file in a job's record. Records without inodes are read as before.
- **Open:** A plain `app.1.jsonl` that `copytruncate` or a mirror makes of a file that was empty equals a second writer's log: both are new files beside `app.jsonl`, with bytes that nothing recorded.
