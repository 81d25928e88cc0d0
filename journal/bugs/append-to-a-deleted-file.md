# An append to a deleted file during a stop is lost without a report (open)

- **Found by:** an independent check, r4i.
- **Symptom:** A read file was deleted and created again, empty and closed. Five records that its old writer appended during a stop were missing, and the job was `running`.
- **Cause:** A deleted file with a successor is finished once it is read to its end, although it has a writer.
- **Fix:** None was built. The records cannot be saved once no process of the job holds the file. A report needs the file to stay unfinished, which would fail the job
  after each stop beside an idle writer.
- **Test:** `test_append_to_a_deleted_file_that_has_a_successor_is_reported_after_a_stop` in `tests/known_issues/test_files.py` is expected to fail.
