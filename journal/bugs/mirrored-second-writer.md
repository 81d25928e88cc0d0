# A mirrored log of a second writer took over the first one's partition

- **Found by:** an independent check, retest2 2; [its fix](second-writer-with-a-header.md) left this case.
- **Symptom:** `app-2.jsonl` arrived by a rename and started with all lines of `app.jsonl`. It lost those lines and got the default key of that file.
- **Cause:** It was taken at once for the rotated version of `app.jsonl`, which a mirror receives before the new `app.jsonl`.
- **Fix:** The rest of the transfer decides: a rotation replaces or removes `app.jsonl`. If that file has at most 4 KiB and no predecessor was rotated to such a name, the numbered file waits for 5 s,
  and during transfers of related files, and is then a log of its own.
- **Test:** `test_numbered_file_of_a_mirror_waits_for_the_rest_of_its_transfer` and the test before it.
- **Cost:** Such a file starts 5 s later. A mirror that keeps the stale `app.jsonl` for longer at the job's first rotation repeats up to 4 KiB.
- **Tried:** Removing the limit of 4 KiB. A mirror of a log that is rotated without a successor leaves the same two files, and its 5,000 records were read again.
  That case must continue, so the limit stays. If `app.jsonl` grows later, it is read whole, and only the default key is wrong.
