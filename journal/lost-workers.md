# Spare slots stayed unused after a lost node

- **Found by:** a simulation of a wide job (K31).
- **Symptom:** The survivors kept the lost node's load for 240 s, beside 9 to 13 ready spare slots.
- **Cause:** Only an overload moved the job back, and a wide job's survivors each grow by 3%, which is below that limit.
- **Fix:** 30 s after a recovery has put subtasks of one group on one worker, they take ready slots.
- **Test:** `test_wide_job_takes_spare_slots_after_a_lost_node`.
- **Cost:** One rescale for each lost node, and the node that then replaces the spare one.
