# A hot key's subtask shared its worker, and the lag grew without end

- **Found by:** a review (K35).
- **Symptom:** A key of 0.81 slots shared a worker with a subtask of 0.33. Simulated, the lag grew by 0.2 s each second, and nothing moved.
- **Cause:** Every subtask reserved its group's mean, here 0.24, so the scheduler saw no overload.
- **Fix:** The controller measures each subtask's share of the records in groups with a large key group. A hot subtask reserves that share. If it moves, each of its group's new workers does, and balancing gives the key group to one of them. Reserving the hot load for all subtasks was not built: a group of 100 small subtasks would take 100 slots.
- **Test:** `tests/scenario/simulator/test_hot_keys.py`. In 30 random simulated jobs with a hot key, those with over 5 s of lag fell from 10 to 3. Those three had a slow node: see `stragglers.md`.
- **Cost:** Up to a slot for each hot subtask, and a migration. The 30 jobs made 75 rescales instead of 68.
