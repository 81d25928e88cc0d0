# A cost step beside a cache is confirmed as an external limit (open)

**Found by** an independent check, r2h 2.

**Symptom.** The cost of a function with a per-key cache rose from 10 to 20 ms. Its sizes were 3, 5, 8 and 3, with "More subtasks did not raise the throughput",
in 3 of 5 runs. Two were still limited and 23 to 25 s behind at the end.

**Probable cause.** `WarmUp.begin_execution` or `_exceeds_max_work` ends the warm-up, so the limit detector measures cold subtasks.
It is probably a regression of a change to `warm_up.py`: its parent stayed at 8 subtasks in 3 of 3 runs.

**Fix.** None was tried.

**Test.** `test_cost_step_with_a_cache_is_not_confirmed_as_an_external_limit`, an expected failure. Its sizes are 3, 4, 5, 8 and 3, and it ends 21 s behind.
