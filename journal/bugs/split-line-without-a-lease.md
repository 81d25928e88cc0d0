# Another user's split line became two dead letters

- **Found by:** a review of [split-line.md](split-line.md).
- **Symptom:** A line that stayed half-written for 5 s in a rotated file was rejected if the worker did not own the file.
- **Cause:** A lease that was not permitted counted as the absence of a writer.
- **Fix:** Without a lease, the rotated file counts as written until a later file of its series has a record, which shows that the writer reopened its log, or until it leaves the directory.
  A second writer that has not reopened it yet leaves no trace, and waiting for one would keep every torn line of a crash from becoming a dead letter.
- **Test:** `test_split_line_waits_without_a_lease` in `tests/engine/connectors/test_file_copies.py`.
- **Cost:** The dead letter of a crashed writer's last line waits for the next file.
