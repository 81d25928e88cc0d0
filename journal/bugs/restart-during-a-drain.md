# An agent that restarted during its drain never rejoined the pool

- **Found by:** an independent check, t4c 1.
- **Symptom:** A job stalled with "the pool has no idle agent", beside a running, idle agent.
- **Cause:** The process that was registered at the node's release counted as drained, not the one for which the drain was requested.
- **Fix:** The allocation stores the instance ID of the latter.
- **Test:** `test_drained_agent_that_restarts_before_its_release_rejoins` in `tests/cluster/controller/test_nodes.py`.
- **Cost:** One more field in an allocation. A drain that is requested while the agent is not registered still applies to the next process.
