# A job stayed on a slow node that only one of its workers showed

- **Found by:** a review, with 30 random simulated jobs that have a hot key.
- **Symptom:** In three, the hot subtask's node ran at 30% of normal speed. The lag was 57 to 437 s after 900 s, and grew.
- **Cause:** A node is slow only by two observations, and a hot subtask gives none, since a costly key has the same counters.
- **Fix:** The counters cannot tell the two apart, but a move can. A late job leaves the node of a lasting straggler. If the straggler reappears elsewhere, its keys are the cause, and it is not moved again. Node speeds are unchanged.
- **Test:** `test_hot_key_leaves_its_node_when_that_becomes_slow`, `tests/control/test_suspect_nodes.py`.
- **Cost:** A costly key that makes a job late causes one migration, and can cause a node request.
- **Left:** A group that runs only on the slow node has no peers, so the slowdown counts as its cost. One of the 30 jobs still stays late for that reason.
