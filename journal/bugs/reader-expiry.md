# A resumed or whole-shard reader skipped expired output silently

Found by an independent check, s1-connectors 7. With `after_sequence` or without `job`, `CommitReader` went from record 340 to 774 without
an `OutputGapError`. It looked for expiry only for one job, and only after it had itself read something.

Fix: `after_sequence` counts as a start. A whole-shard reader reports each job's gap, and keeps the other jobs' commits.

Test: `tests/checkpoint/test_reader_expiry.py`. Cost: those readers also load the collector's marks with revised history.
