# A drain waits silently for capacity (open)

- **Found by:** an independent check, t4c 2.
- **Symptom:** A node stays `draining` in a cluster at `--max-nodes`, or in a pool with too few slots, and no command gives the reason. 0.4 does the same.
- **Cause:** A drain's move needs a worker for each subtask of a group. Only a terminating node's subtasks may share one, and a move without a placement leaves no record.
- **Fix:** None was built. The job keeps running meanwhile, and the manual now states the condition.
- **Test:** `tests/known_issues/test_drain_without_capacity.py` is expected to fail.
