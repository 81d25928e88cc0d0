# Failed node requests were not reported

Found by an independent check, interfaces 11: pods that exited at once were replaced without a back-off, and `provisioning_failing` stayed 0, also when no agent ever registered.

Cause: only an error of the start call counted as a failure. Fix: so does a requested node that stops or times out before its agent registers.

Test: `test_node_whose_agent_never_registers_is_a_failed_request` in `tests/cluster/controller/test_nodes.py`. Cost: its replacement waits 2 to 300 s.
