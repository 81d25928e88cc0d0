# A removed sink's output ended with its savepoint

- **Found by:** a review.
- **Symptom:** A sink that returned after 7 days or three more versions never got the output that was committed before its removal.
- **Cause:** Only the savepoint listed those parts.
- **Fix:** The job takes over the list when the savepoint ends. Retention then continues, so that the store does not fill, but the collector keeps those bundles.
- **Test:** `tests/checkpoint/test_removed_sink_output.py`.
- **Cost:** A few checkpoints of output stay until the sink returns or the job is deleted.
