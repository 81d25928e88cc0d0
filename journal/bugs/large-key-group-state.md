# The policy ignored that a key group cannot be split between disks

- **Found by:** an independent check, scaling 5.
- **Symptom:** Four keys of 25 MB were scaled down to three disks of 45 MB. With only the coordinator's check, that request would be repeated for ever.
- **Cause:** The policy and the check of bounds divided the total by the disk size.
- **Fix:** The coordinator packs the key groups that exceed 15% of a disk, and reports the subtasks that they need.
- **Test:** `tests/control/test_loop.py`, `tests/cluster/coordinator/test_state_fit.py`, `tests/cluster/controller/test_bounds_changes.py`.
- **Cost:** Such a job keeps more nodes.
