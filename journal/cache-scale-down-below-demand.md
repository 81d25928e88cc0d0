# A job with a per-key cache stays below its demand (open)

**Found by** an independent check, r2h 1.

**Symptom.** With 150 records/s of 10 ms, and 1,500 keys with a miss of 50 ms, 3 subtasks are needed. In 8 of 29 runs the first scale-down went from 15 or 16
to 1 or 2, for up to 2 minutes. On 1 subtask, lag reached 71 to 98 s while `explain` showed a utilization of 35%. 85c4b5f does the same in 4 of 18 runs.

**Probable cause.** `Contention.add_cost` fits cache misses as an exponent, and `_update_groups` keeps it through the next warm-up. `add_cost` also keeps the exponent
if the warm load is at most a tenth of the subtasks, as 1.5 slots on 16 are. No real run was traced to confirm this.

**Fix.** None was tried.

**Tests.** Two expected failures. `test_cache_misses_that_have_ended_leave_no_contention_exponent` shows the retained exponent with chosen costs.
`test_job_with_a_cache_does_not_stay_undersized_after_its_first_scale_down` shows the symptom in a model: 16 subtasks become 2, and lag reaches 59 s.
Similar runs of that model lag without an exponent too, and none that was inspected went to 1 subtask, so a fix must also be checked on a real cluster.
