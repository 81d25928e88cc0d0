# A missed version reset the log, but not the workers

- **Found by:** an independent check, history H3 and operations 6.
- **Symptom:** An operator was dropped and added again while the coordinator could not reach etcd. Its state was kept until a
  crash, which then lost every key that had not been written since. A source committed records twice.
- **Cause:** The log applied `reset_versions`, but the coordinator saw the same program and graph, and continued the attempt.
- **Fix:** Every new version ends the attempt.
- **Test:** `tests/cluster/coordinator/test_skipped_versions.py`.
- **Cost:** One more rollback to the last checkpoint, in that case only.
