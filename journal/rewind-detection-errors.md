# A rewind misjudges which output is computed again (open)

Found by an independent check (retest of the third operations report's fixes, 2 and 4 to 6). The causes come from reading the code. No fix has been built.
Expected failures: `tests/known_issues/test_rewind_detection.py`.

| Find | Effect | Cause | Possible fix |
|---|---|---|---|
| 2. A Kafka source at `latest` was added after the backup | Loss, as in 0.4 | `find_unrepeated_terms` asks the sources only if the common epoch is 0 | Log the epoch at which each source was added |
| 4a. A file was rotated between the lost term's start and the job's first submission | `keep_` repeats all output | `find_omitted_file` gets the term's time; the submission's is lost | Store the submission's time in the sink |
| 4b. A source and its sink were added together | The same; 0.4 is exact | `previous_version_epochs` ignores which sources the earlier version read | As for 2, with the sink's upstream sources |
| 6. File names after `keep_` | New files sort among the kept ones | Names sort by epoch, and the restored job repeats epochs | Continue after the kept epochs |

4a, 4b and 6 came with [the detection](rewind-without-recomputation.md). It stays, because it prevents losses, and `withdraw_` avoids these repetitions.

Find 5: the manual advised renaming rotated files during the stall. The job has read the current file by then, so that reordered a key's output. The advice is removed.
