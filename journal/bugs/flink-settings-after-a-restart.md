# A restart ignored the settings of a Flink job

- **Found by:** an independent check, interfaces 2.
- **Symptom:** After a restart, a paused job was rescaled outside its configured bounds.
- **Cause:** The command line's settings applied until the controller's arrived.
- **Fix:** A published job gets no write before the controller's first reply.
- **Test:** `tests/flink/test_publishing.py`.
- **Cost:** A published job that is attached while the controller is unreachable is not rescaled until it answers.
