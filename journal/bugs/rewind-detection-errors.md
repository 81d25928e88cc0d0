# A rewind keeps output although the rotated file was never read (open)

- **Found by** an independent check (retest of the third operations report's fixes, 4a). A file was rotated between the lost term's start and the job's first submission,
  and the printed `keep_` repeated all output. Release 0.4 repeats it too.
- **Cause.** `find_omitted_file` gets the term's time. The submission's was only in the lost stores, so a rotation just before it and one just after it leave the same evidence.
- **Attempt.** The log recorded a new job's submission time, and the job's first term ID had that time instead of the term's. That passed the case with a file sink, on real processes.
  But commit 8d4e04fb, which reads the same format, derived another ID from that log. It took the job's own output for lost commits, and printed a rewind that would have withdrawn it.
  It needs a new log format, or the time in each destination, and was not kept.
- **Now.** The message says that the store cannot decide, and when each choice is exact.
- **Test.** `tests/known_issues/test_rewind_detection.py`, an expected failure.

The same check found [an added source](rewind-after-an-added-source.md), [an added branch](rewind-of-an-added-branch.md) and [file names](file-names-after-a-rewind.md).
The manual also advised renaming rotated files during the stall. The job has read the current file by then, so that reordered a key's output. The advice is removed.
