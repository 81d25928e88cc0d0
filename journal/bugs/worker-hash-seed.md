# A key from hash() changed with the node

- **Found by:** an independent check, t3a 1.
- **Symptom:** With `key_by(hash(text) % n)`, records had other keys on each node and after each restart, so a deduplication repeated them.
- **Cause:** Each agent's fork server had a random hash seed.
- **Fix:** Fork servers get a fixed `PYTHONHASHSEED`, unless the agent has one.
- **Test:** `test_hash_of_a_string_is_the_same_after_a_restart`
- **Cost:** The default seed is public, so it does not protect a job's dictionaries from crafted collisions.
