# Valid child rows became dead letters after a failover

- **Found by:** an independent check, r4d 2.
- **Symptom:** With `--dead-letter` for the child and its sink on several workers, a failover turned valid rows into dead letters.
- **Cause:** A worker verified the parent's sink after the rejection. If another worker completed the parent's repetition between the two, the outdated rejection counted.
- **Fix:** If another sink has the same database, a rejection counts only if the parents were also verified before it, so the first one is retried at once.
- **Test:** `test_child_retries_if_another_worker_restores_the_parent_before_its_verification`
- **Cost:** In such a job, the search for rows that a foreign key or a trigger rejects runs twice.
