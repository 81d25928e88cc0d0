# New files sorted among those that a rewind had kept

- **Found by** an independent check (retest of the third operations report's fixes, 6).
- **Cause.** Names sort by epoch, and the restored job repeats epochs.
- **Fix.** After `keep_`, a new file's name starts with the last kept epoch, until the job has passed it. Renaming the kept files would show them to consumers as new ones.
  Pending files, markers and cursors ignore that prefix, since it depends on files that a consumer may remove.
- **Test.** `tests/engine/connectors/test_kept_files.py`.
- **Cost.** One more listing per worker and term while the rewind variable has `keep_`. Earlier releases do not recognize those names.
  The backup's own parts are told from new ones by their terms' times, so the order needs coordinators' clocks that agree to within the downtime of the restore.
