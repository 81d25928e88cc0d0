# Six worker kills throttle a job to a few records per epoch

- **Found by:** an independent check, r2e 1.
- **Symptom:** After 6 to 8 kills, each 1 s after a start, a job with 2,000 records/s processed about 200. `cancel` and `submit` did not help.
- **Cause:** A recurring kill counts as a lack of memory, and each further one slows the growth of epochs eightfold, down to one doubling in 512 s.
- **Fix, partial:** Resuming a cancelled job clears the bounds. So does a takeover again (`retry-bounds-at-a-takeover.md`).
- **Test:** `test_resumed_job_has_no_bounds_of_earlier_retries`.
- **Cost:** A resumed job that really lacks memory repeats its kills.
- **Left:** The throttling itself (`test_epochs_grow_within_a_minute_of_the_last_unrelated_kill`). The kernel's kill and any other have the same exit status,
  and faster growth would keep killing a job that does lack memory. Not tried: reading the cgroup's count of such kills.
