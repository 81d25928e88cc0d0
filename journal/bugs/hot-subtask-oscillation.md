# The first fix for hot subtasks made a job migrate back and forth

- **Found by:** a review, which ran the fix of `hot-subtasks.md` on real processes.
- **Symptom:** Nine migrations in 90 s at constant traffic, three of which released a node that the next one needed.
- **Cause:** A worker's gauges start at 0 in each generation, which the simulator does not model, so each move made the controller forget the hot subtask. Balancing also gave the hot key group to the subtask with the least state, not to the one that reserved its load.
- **Fix:** A hot subtask stays known until the new generation's record counts replace it, and no node is released before that. A hot key group stays with its owner unless that has a reduced share.
- **Test:** `tests/control/test_hot_subtasks.py`. Two further real runs of 3 minutes made no migration and ended fresh. Before both fixes, the lag reached 20 s and grew.
- **Cost:** Isolating a hot key group always moves its owner's other state, even if another subtask has less.
