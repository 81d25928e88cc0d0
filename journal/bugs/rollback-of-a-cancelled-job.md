# The manual did not say that `rollback` resumes a cancelled job

- **Found by:** an independent check, t4a 4.
- **Symptom:** A cancelled job was running 3 s after `rollback`, as in 0.4.
- **Cause:** A rollback is a deployment, like `submit`. The manual named only the latter.
- **Fix:** The manual names both. The behaviour stays, since scripts for 0.4 may rely on it.
