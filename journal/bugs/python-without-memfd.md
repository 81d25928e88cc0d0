# No agent started on conda-forge's Python

- **Found by:** an independent check, t4b 6.
- **Symptom:** Every job stayed `pending`, and the node's log had an `AttributeError`.
- **Cause:** That build has no `os.memfd_create`, although the system's C library has the function.
- **Fix:** The agent calls the C library.
- **Test:** `tests/cluster/agent/test_launcher.py`
- **Cost:** None.
