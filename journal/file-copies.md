# Generations were taken for copies, and copies for new files

Found by an independent check. One cause: a name or the first 4 KiB decided whether a file had been read.

| Bug | How it showed | Fix |
| --- | --- | --- |
| files 2 | The end of an archive that was longer than its finished file was lost | An archive is skipped only if it has the file's size and end. The proof remembers it, and a gzip trailer spares the decompression |
| files 3 | `pattern="app.jsonl"` skipped missed generations such as `app.1.jsonl` | A name is input once a file was seen to be rotated to one of its format. Before the first partition there is no such evidence, so it is reported |
| files 4 | Generations with an equal header or NUL bytes were lost | A copy is no longer than its original, equals it at its own end, and has a rotated name of it. A proof that matches diverging files continues in the oldest |
| files 7 | A copy whose name matched the pattern was read again, or not found | Rotated names are compared whether or not they match |
| files 8 | `rsync --backup` repeated the file | A file under a backup name continues in the complete copy that replaces it |
| files 9 | Lines read between logrotate's copy and its truncation failed the job permanently | A shorter copy from within 10 s of the file's last change ends the partition |
| A lead | With `skip_deleted`, a longer copy written in place was read again | A truncated file is awaited for 5 s while a writer has it open |
| A review | A file that was copied or compressed during a rescale became two partitions, which failed the job or repeated it | The one that was never opened is empty |

Rejected: continuing in any file that has all bytes of a rotated one. Logs of identical lines would lose whole generations.

Test: `tests/engine/connectors/test_file_copies.py`. Cost: a new archive that is not gzip, or whose original is not read yet, is
decompressed once into `TMPDIR`. A proof grows by 10 to 45 bytes.
