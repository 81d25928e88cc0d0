# A longer copy that was listed during its write was read again

- **Found by:** an independent check, t4b 2.
- **Symptom:** After `git checkout`, `tar x` or an editor's save, the whole file was repeated if a listing fell into the write.
- **Cause:** Only a copy with the old inode was awaited. A deleted file was finished at once, and one that was last seen as `NAME~` could not return to `NAME`.
- **Fix:** A deleted file stays unfinished for up to 5 s while a file with its name has a writer and equals its start. One that was last seen as `NAME~` continues in a complete copy named `NAME`.
- **Test:** `test_file_continues_in_a_longer_copy_that_is_listed_during_its_write` and the next one.
- **Cost:** The header of a log that replaces a deleted one waits for its first record, or for 5 s.
- **Open:** A longer write, or one that the worker cannot see by a lease, looks like a new log that repeats the lines of a deleted one, which must be read.
