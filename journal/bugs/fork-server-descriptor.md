# The fork server failed with a descriptor above 1,023

- **Found by:** repeated runs of the test suite on a busy machine.
- **Symptom:** Two agent tests failed with `filedescriptor out of range in select()`. An agent that starts with as many open files would too.
- **Cause:** The server inherits its socket under the agent's descriptor number, and waited with `select`.
- **Fix:** It uses `poll`. The two other calls of `select` get only low descriptors.
- **Test:** `test_control_socket_can_have_a_descriptor_above_the_limit_of_select`
- **Cost:** None.
