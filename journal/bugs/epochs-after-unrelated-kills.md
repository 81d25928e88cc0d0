# Six worker kills throttle a job to a few records per epoch

- **Found by:** an independent check, r2e 1.
- **Symptom:** After 6 to 8 kills, each 1 s after a start, a job with 2,000 records/s processed about 200. `cancel` and `submit` did not help.
- **Cause:** A recurring kill counts as a lack of memory, and each further one slows the growth of epochs eightfold, down to one doubling in 512 s.
- **Fix:** The agent compares `oom_kill` in `/proc/vmstat` at a worker's start and exit. If it is unchanged, the kill does not slow the growth.
  Recurring kills still restart with small epochs, so a job progresses under a daemon such as `earlyoom`.
  Resuming a cancelled job clears the bounds. So does a takeover again (`retry-bounds-at-a-takeover.md`).
- **Test:** The last three of `tests/cluster/coordinator/test_size_bounds.py`, and `test_kill_is_from_user_space_if_the_oom_kill_count_is_unchanged`.
- **Cost:** A resumed job that really lacks memory repeats its kills. So does, whenever its epochs have grown back, one that such a daemon kills before the agent would.
- **Left:** Where a sandbox hides that counter, every kill may be the kernel's, and counts as before.
