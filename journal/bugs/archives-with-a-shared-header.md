# Logs with one first line lost or reordered compressed generations

Found by an independent check, retest2 7. All archives with one first line shared a generation counter, which every registered file
advanced but a proposed plain file did not. Their partitions thus had stale numbers, and were registered as empty duplicates.

Fix: proposals advance the counter as registrations do. Each series also has its own counter, since different workers propose
different series at once: the inode in a new partition's name is a hash of the series. Stored names keep their meaning.

Test: `tests/engine/connectors/test_file_archives.py`. Cost: 15 characters in the name of such a partition.
