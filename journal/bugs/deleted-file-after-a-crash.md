# A deleted input file was lost with its worker

- **Found by:** an independent check, files 6; [its fix](deleted-file-handover.md) left this case.
- **Symptom:** After a worker's crash or a rescale in `restart` mode, the job failed for good if a deleted file had unread records.
- **Cause:** The kernel frees a deleted file with its last descriptor, and it cannot be linked again.
- **Fix:** A worker reports a deleted file that it keeps open to its agent, before the checkpoint that records the deletion. The agent takes an `O_PATH` descriptor.
  The proof has the agent's process ID, so the next worker on that host finds the inode among its descriptors, and verifies the proof.
- **Test:** `test_deleted_file_is_read_after_its_worker_exits` and `tests/cluster/agent/test_deleted_files.py`.
- **Cost:** The space of such a file, or of an archive's temporary copy, is freed 15 s after the worker closes it, or 150 s after its exit. Those files take up to a quarter of an agent's descriptors.
- **Open:** Another container or host cannot open the descriptor, and no worker sees a deletion between two attempts: `test_deleted_file_is_read_after_a_rescale_by_restart`, an expected failure.
  Copying the unread bytes to the store was rejected: they are unbounded, and the job is already behind.
