# An input file can come and go unnoticed

Open; found by a review. No fix is possible in the reader. Take two stops: in one, `batch-1.jsonl` is written and removed, and in the other a temporary
file is; in both, `batch-2.jsonl` follows. Names, inodes, times and contents are then the same, and only the first should warn. A warning after every stop with
a new file would make every restart unhealthy. A gap in the numbers of names is no evidence, since producers skip numbers.

Test: `test_file_that_is_written_and_removed_during_a_stop_is_reported`, an expected failure.
