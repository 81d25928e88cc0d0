# A deleted input file is lost with its worker

Open; left by [deleted-file-handover.md](deleted-file-handover.md). The kernel frees a deleted file with its last descriptor, and it cannot be linked again.
The job fails and names the file. These were considered, and none was built:

| Approach | Why not |
| --- | --- |
| A child process holds the descriptor | A worker's process group ends with it, so that a job leaves no processes |
| The agent holds it | It needs a new channel for descriptors. It would cover a worker's crash and `restart` mode, but no other container or host |
| Copy the unread bytes to the store | They are unbounded, the job is already behind, and a crash during the copy still loses them |

Test: `test_deleted_file_is_read_after_a_rescale_by_restart`, an expected failure.
