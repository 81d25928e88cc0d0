# The simulator understates the lag after a fault

- **Found by:** a review (K13).
- **Symptom:** With default settings it predicts far less than the 226 s over the target that `many-keys` had on VMs.
- **Cause:** Its default cores are dedicated and equal. With the settings for shared hosts, one seed each gave 201 s for that run, and 16 and 30 s for the day that measured 77 and 35 s.
- **Fix:** None. One default cannot match both pinned cores and shared hosts, and those measurements are of release 0.3: a new calibration needs runs on many machines.
- **Test:** `tests/known_issues/test_simulator.py`, an expected failure
- **Cost:** None.
