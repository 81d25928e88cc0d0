# A backlog's subtasks were held although that avoided no reversal

**Found by** a review of a simulated node shortage. It was a regression of [the fix for drained backlogs](drained-backlog-reversal.md).

**Symptom.** A job that needs 14 nodes kept 41 for 6 minutes after it had caught up, and then scaled down within the reversal window anyway.

**Cause.** The subtasks were held until they had spent their budget, even if it could not last until the end of the window.

**Fix.** They are held only if the budget pays for the whole window.

**Test.** `test_subtasks_of_a_backlog_are_released_at_once_if_their_budget_cannot_avoid_a_reversal`.

**Cost.** A second backlog within those minutes waits for nodes again.

**The peak stays at 41 nodes**, where the check had expected 18. The job is 73 s behind when nodes become available, and the manual promises to
drain that within five freshness targets, at up to three times the steady size. Its load is 38 slots, so the 72 slots of 18 nodes would take over 80 s.
