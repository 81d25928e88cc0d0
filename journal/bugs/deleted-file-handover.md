# A rescale lost a deleted file that was being read

Found by an independent check, files 6: the job was behind, retention deleted its open files, and the autoscaler's rescale failed it for good.

Cause: the partition moved, but only the old owner's descriptor could read the file, and it was closed.

Fix: the proof of a deleted file has its descriptor's path in `/proc`, and a worker that releases the file keeps it open for 150 s. The new
owner, or the next attempt, opens that path and verifies the proof. Only the host that has a file open can read it after its deletion anyway.
Rejected: delaying the rescale, since a job that is behind its retention would never be scaled up; sending the bytes, which are unbounded.

Test: `test_deleted_file_is_read_to_its_end_across_rescales`. Cost: the disk space of such a file is freed up to 150 s later.
