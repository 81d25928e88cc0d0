# Undoing a rollback was refused after `copytruncate` rotations

- **Found by** an independent check (third operations report, 5).
- **Cause.** A partition's name includes its inode at discovery. The replay discovered the copies, so input that the later savepoint had read counted as new partitions,
  which a restore of that savepoint does not discover. Such a name could also take the file of the savepoint's own partition during the check.
- **Fix.** The check leaves out a later partition whose file is that of one of the savepoint's, by its inode or by the proof of what was read.
- **Test.** `tests/engine/connectors/test_replayed_partitions.py`.
- **Cost.** The check opens the source once more.
