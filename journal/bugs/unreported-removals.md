# Generations that expired unread gave no warning

Found by an independent check, files 1, and listed as K2: after a burst of rotations, a sink outage, or batches renamed onto one name,
records were missing and the job was healthy.

Cause: a removal was dropped if any file of that input name had been discovered recently, and a rename over a file was no removal.

Fix: the watcher follows each new file through renames and compression, and each new partition accounts for exactly one file. That also
ended false warnings for retargeted links and for `extension` with `delaycompress`. Without events, as after a stop or on another host,
a missed generation is reported if every older one is gone. A file that leaves no trace at all stays a known issue: the directory is
then the same as after a temporary file.
A replaced empty file is not reported once the job has seen the producer replace one, as rsync does.

Test: `tests/engine/connectors/test_file_removals.py`. Cost: a stop that lasts exactly as long as the retention warns although nothing was lost.
