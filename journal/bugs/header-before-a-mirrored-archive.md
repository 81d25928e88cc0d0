# A mirrored file of which only the header was read continued in a later generation

- **Found by:** a review, with random runs of logrotate and `rsync -a`.
- **Symptom:** The records of the current file overtook those of `app.jsonl.1.gz`.
- **Cause:** The poll that noticed the replacement examined no archive, so only the current file matched the header.
- **Fix:** It first examines new archives if the replaced file had at most 8 KiB, as it does after `copytruncate`. The oldest unread match continues the partition.
- **Test:** `test_mirrored_file_of_which_only_the_header_was_read_continues_in_its_archive`.
- **Cost:** That poll decompresses what the next discovery would have.
