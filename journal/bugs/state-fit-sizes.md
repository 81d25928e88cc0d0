# A rescale or a recovery overfilled a disk

- **Found by:** the promise check (K24), and an independent check, scaling 5.
- **Symptom:** A manual rescale 3 s after the start put 70 MB on a disk of 50 MB. A scale-down put two keys of 25 MB on a disk of 45 MB.
- **Cause:** The coordinator checked the fit with sizes that were up to 3 s old, or 0, and divided them by the subtasks' shares.
- **Fix:** A rescale starts an epoch that reports the sizes, and its reserve phase waits for it. The check sums the assigned key groups, and is repeated before the switch. A recovery uses the same sum, without a wait. A job that does not run is still checked by shares, because the controller would repeat a refused placement for ever; that is a known issue.
- **Test:** `tests/cluster/coordinator/test_state_fit.py`.
- **Cost:** A rescale waits for one epoch, while its workers start. A recovery waits for a node if a lost key group fits on no survivor.
