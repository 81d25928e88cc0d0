# An external limit outlived the code that had it

**Found by** an independent check, overshoot 6.

**Symptom.** A version without the lock stayed at 1 subtask, and lagged until the next probe: 15 minutes or more. A manual rescale was undone after 2 s.

**Cause.** The policy did not know the job's version, and it enforced a limit on a size that it had not measured.

**Fix.** The saved state names the version, and another one discards the limits. A rescale beyond a limit stays until it has been measured, like a probe.

**Tests.** `tests/autoscaler/test_ended_limit.py`.

**Cost.** A new version that still has the limit is scaled up twice before that is found again.
