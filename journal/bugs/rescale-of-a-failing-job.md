# Neither a drain nor new bounds moved a stalled or failing job

- **Found by** an independent check (third operations report, 2 and 3). The node stayed held, and `submit --bounds` after `configure --bounds` had no effect.
- **Cause.** The controller rescaled only running jobs, and the rescale of an attempt needs further epochs.
- **Fix.** Such a job may move off a draining node, or into its bounds. The coordinator ends an attempt that is still stalled, and starts the next one on the requested placement.
- **Tests.** `tests/control/test_failing_jobs.py`, `tests/cluster/coordinator/test_stalled_rescale.py`.
- **Cost.** The job restarts from its last checkpoint, also if it is `stalled` only because an epoch or a publication takes over 10 s.
