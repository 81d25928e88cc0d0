# Agents refused new bounds on a full cluster

- **Found by:** an independent check, history lead 2.
- **Symptom:** An accepted lower bound stayed unapplied for over 200 s, because agents refused each reservation.
- **Cause:** The controller lets a manual rescale, new bounds and a restart after a loss overcommit CPU, but the coordinator allowed that only for a first start.
- **Fix:** The request carries the controller's permission to the agents.
- **Test:** `tests/control/test_loop.py`, `tests/cluster/coordinator/test_requests.py`. The lead was never reproduced on real processes.
- **Cost:** Such a change can slow other jobs on its nodes, as the manual says.
