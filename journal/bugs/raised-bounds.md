# Raised bounds did not take effect once state had outgrown a disk

- **Found by:** an independent check, scaling 6.
- **Symptom:** With 63 MB on a disk of 45 MB, the rescale that applies new bounds was refused seven times, so the state was never split.
- **Cause:** It was planned as a manual rescale, which also moved subtasks, and it asked the overfull node for a larger disk reservation.
- **Fix:** Bounds that a job satisfies are applied at its current placement. No rescale asks for more disk on a node that gains no state.
- **Test:** `tests/cluster/controller/test_autoscaling.py`, `tests/cluster/coordinator/test_state_fit.py`.
- **Cost:** None.
