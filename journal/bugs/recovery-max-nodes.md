# A recovery in a pool exceeded --max-nodes

- **Found by:** an independent check, scaling 7.
- **Symptom:** Four jobs lost the only allowed node, and each took another idle agent.
- **Cause:** Coordinators recover without a controller, on any agent that accepts workers.
- **Fix:** The controller has idle agents refuse workers, except as many as `--max-nodes` leaves and one replacement. A node request lifts the refusal.
- **Test:** `tests/cluster/controller/test_nodes.py`.
- **Cost:** At `--max-nodes`, a second lost node is replaced only through a controller.
