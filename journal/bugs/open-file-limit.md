# More input files than descriptors failed the job

Found by an independent check, files 16: 1,100 files under a limit of 1,024 gave `Too many open files` and no output.

Cause: every file that matches the pattern stayed open, so that it could be read after its deletion.
Fix: beyond three quarters of the limit, the least recently read files are closed, and opened again when they change.

Test: `tests/engine/connectors/test_file_pool.py`. Cost: a closed file cannot be read after its removal. That fails the job if it had
unread records, and otherwise gives a warning, since a last append cannot be ruled out.
