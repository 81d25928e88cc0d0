# A restore skipped `initial_keys`

- **Found by:** an independent check, history H5.
- **Symptom:** `rollback --state` to a version without a checkpoint gave a balance of 1 instead of 1001.
- **Cause:** Only epoch 1 loaded the initial state, and epochs keep increasing after a restore.
- **Fix:** The log records that the job is back before its first checkpoint, and `StartEpoch` names the epoch that loads the
  initial state.
- **Test:** `tests/cli/test_initial_state_rollback.py`.
- **Cost:** One field in the snapshot and one in `StartEpoch`.
