# Generations were taken for copies, and copies for new files

Found by an independent check. One cause: a name or the first 4 KiB decided whether a file had been read.

- [The end of a longer archive was lost](archive-longer-than-its-file.md)
- [A pattern hid missed generations](generations-that-the-pattern-omits.md)
- [Generations with an equal start were lost](generations-with-an-equal-start.md)
- [A copy that matched the pattern was read again](copy-that-matches-the-pattern.md)
- [A backup by rsync repeated a file](rsync-backup.md)
- [`copytruncate` with an active writer failed the job](lines-between-copy-and-truncation.md)
- [A copy that was written in place was read again](copy-written-in-place.md)
- [A rotation during a rescale made two partitions of one file](rotation-during-a-rescale.md)

Rejected: continuing in any file that has all bytes of a rotated one. Logs of identical lines would lose whole generations.

Test: `tests/engine/connectors/test_file_copies.py`. Cost: a new archive that is not gzip, or whose original is not read yet, is
decompressed once into `TMPDIR`. A proof grows by 10 to 45 bytes.
