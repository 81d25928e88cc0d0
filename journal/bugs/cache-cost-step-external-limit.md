# A cost step beside a cache is confirmed as an external limit

**Found by** an independent check, r2h 2.

**Symptom.** The cost of a function with a per-key cache rose from 10 to 20 ms. Its sizes were 3, 5, 8 and 3, with "More subtasks did not raise the throughput",
in 3 of 5 runs. Two were still limited and 23 to 25 s behind at the end.

**Cause.** The last misses of one scale-up kept `CostRise` in progress, so the next began no warm-up, and the limit detector compared cold subtasks.

**Fix.** No limit is confirmed while the largest known warm-up can explain all work since the last move, for at most 2 minutes.
Of 180 modelled steps, 3 were confirmed as a limit before, and none is now. None of 12 real runs was.

**Test.** `test_cost_step_with_a_cache_is_not_confirmed_as_an_external_limit`.

**Cost.** A real limit beside a cache can keep its probe's subtasks for that time. Eight modelled limits were confirmed no later.
