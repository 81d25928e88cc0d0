# Balancing the coordinators aborted a rescale

- **Found by:** the promise check.
- **Symptom:** Without a fault, a rescale was aborted with "another coordinator took over the job".
- **Cause:** In a run of seed 1014, that followed the release of the shard to a coordinator that had returned. The release waited for lagging jobs, but not for rescales.
- **Fix:** It waits for both, within the same 60 s.
- **Test:** `tests/cluster/coordinator/test_shard_moves.py`.
- **Cost:** Coordinators stay unbalanced for up to 60 s per move. A shard that has a rescale in flight for all of that time is still moved.
