# Workers delivered records to the wrong operator

- **Found by:** an independent check, t3a 1.
- **Symptom:** With operators defined in a loop over a set, 45 of a sink's 100 records belonged to another branch. A connector that only `submit` created published nothing.
- **Cause:** Messages name operators by index, and each worker used the graph of its own load.
- **Fix:** The coordinator sends the submitted names, kinds and edges. A worker adopts their order, also for a union's inputs, and fails the job on any other difference.
- **Test:** `tests/cluster/test_job_loads.py`, `test_graph_alignment.py`
- **Cost:** Each request for workers carries the operators' names and edges. Functions and their constants are not compared.
