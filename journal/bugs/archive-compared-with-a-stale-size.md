# Generations that were compressed between a poll and a discovery were skipped

- **Found by:** a review, with readers in one process.
- **Symptom:** With `pattern="app.jsonl"`, the job's first rotations to names such as `app.1.jsonl.gz` silently lost all generations but the open one, if they fell between those two steps of a worker.
- **Cause:** The archive was compared with the file's size at the last poll. It did not count as that file's archive, so the job did not learn that such names are input.
- **Fix:** The size of an open file that has left the directory is read again before the comparison.
- **Test:** `test_generations_that_are_compressed_between_a_poll_and_its_discovery_are_read`.
- **Cost:** One `fstat` per such file and new archive.
