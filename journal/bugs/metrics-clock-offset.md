# The age of metrics depended on two hosts' clocks

- **Found by:** an independent check, overshoot 4.
- **Symptom:** A coordinator whose clock was 6 s behind stopped all autoscaling. One that was ahead hid stale metrics.
- **Cause:** The policy subtracted the coordinator's time from the controller's.
- **Fix:** The controller gives each sample the time of its summary on its own clock.
- **Test:** `tests/cluster/controller/test_autoscaling.py`.
- **Cost:** None.
