# A drain waited for a sink that hangs

- **Found by** an independent check (retest of the third operations report's fixes, 7). A drain 6 s into the hang was unfinished after 45 s.
- **Cause.** The request preceded `STALL_REPORT_DELAY_S`, so it lacked `may_restart`, and its reserve phase waited for an epoch.
- **Fix.** A stall aborts the reserve phase of a drain. The controller then sees a stalled job, and [moves it by a restart](rescale-of-a-failing-job.md). That drain took 14 s.
  Other rescales are not aborted, since an overloaded job with slow epochs needs them.
- **Test.** `test_job_moves_if_the_request_precedes_the_report_of_its_stall`.
- **Cost.** A job whose epoch takes over 10 s in that phase is drained by a restart.
- **Open.** The next attempt hangs before its first checkpoint, and shows as `starting`. A second drain waits until the agent ends the worker, after 60 s without progress.
  The coordinator sees the same during a long restore, which a drain should not repeat. See `tests/known_issues/test_drain_before_stall.py`.
