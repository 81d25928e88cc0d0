# The systemd unit defeated the drain

- **Found by:** an independent check, interfaces 16.
- **Symptom:** With the signals that `systemctl stop` sends, the agent exited with 1 and its jobs were rolled back.
- **Cause:** By default systemd sends SIGTERM to every process of a unit, which ended the fork server and the workers.
- **Fix:** `KillMode=mixed`: SIGTERM goes to the agent, and SIGKILL to whatever remains after it. The signals were emulated; systemd itself was not run.
- **Test:** `tests/cluster/agent/test_systemd_unit.py`.
- **Cost:** Installed units must be replaced.
