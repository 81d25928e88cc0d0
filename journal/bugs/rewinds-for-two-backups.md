# Rewinds for an older and then a newer backup lost output

- **Found by** an independent check, connectors 8. What the first rewind had withdrawn stayed withdrawn, although the newer backup had committed it.
- **Cause.** The publisher looked only for cursors that were ahead of the log.
- **Fix.** A file sink restores the `.abandoned` files that the log has committed. PostgreSQL fails the check of `sink-receipts.md`, and gets the rows again.
- **Test.** `test_newer_backup_restores_the_files_that_an_older_one_withdrew`.
- **Cost.** One more directory listing per worker and attempt.
