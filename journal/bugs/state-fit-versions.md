# A stopped or regrouped job lost its state size

- **Found by:** independent checks, scaling 5 and 9, and history H6.
- **Symptom:** A new version that renamed a forward group restarted it with 70 MB on one disk of 45 MB. Bounds that did not fit were accepted for a cancelled job, which then stayed pending.
- **Cause:** Checkpoints kept sizes by group name, an idle job never logged its last size, and the coordinator kept its sizes through a reset or a rollback. The check of bounds needed a placement.
- **Fix:** Checkpoints keep sizes by operator, and are committed when a size changes. The coordinator reloads them with each version, and a size of 0 replaces an archived one. Bounds are checked without a placement, against the state that each group inherits.
- **Test:** `tests/cluster/coordinator/test_state_fit.py`, `tests/cluster/controller/test_bounds_changes.py`.
- **Cost:** One more commit when a job becomes idle.
