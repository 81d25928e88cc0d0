# Compressing a file that was read stopped all output

Found by an independent check, retest2 6. Output was 37 s late when a generation of 300 MB became a `.bz2` file: the discovery,
which is part of an epoch, decompressed it to compare its end.

Fix: a thread decompresses the probable archive of a file over 2 MiB, and a later discovery compares the result.

Test: `tests/engine/connectors/test_file_archives.py`. Cost: if such an archive has further records, later files can overtake them.
An archive that is needed to continue, has an unknown start, or is a file's first gzip archive with another trailer, is still decompressed within the epoch.
