# A small idle agent limited a job on a large one

- **Found by:** an independent check, scaling 8.
- **Symptom:** A job on an agent of 6 slots stayed at one subtask while an agent of 1 slot was idle.
- **Cause:** The slot limit was the node count times the size of the next idle agent.
- **Fix:** A pool's limit is the sum of its agents' slots, and it takes the largest idle agent first.
- **Test:** `tests/cluster/controller/test_nodes.py`.
- **Cost:** A small job can get a pool's largest agent.
