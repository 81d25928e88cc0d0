# An ended shortage slowed a catch-up

- **Found by:** a review, as a remainder of [a removed job's shortage](removed-job-shortage.md).
- **Symptom:** For 12 minutes after a job lacked slots, no other job's backlog got subtasks, even on a nearly empty cluster.
- **Cause:** A shortage counted for the reversal window, whatever had become free since.
- **Fix:** One that has not recurred for 60 s ends once the empty and unrequested nodes hold all requested subtasks, or are half the cluster.
  A tighter cluster keeps the window, since a backlog would gain and lose subtasks there as other jobs grow.
- **Tests:** `test_ended_shortage_does_not_deny_a_backlog_its_subtasks` and `test_reclaimed_subtasks_return_only_once_the_cluster_has_capacity_for_them`.
- **Cost:** None.
