# A shard was released and taken over every 5 s

- **Found by:** an independent check, t4a 1.
- **Symptom:** After two jobs with their own shards were deleted and one of two coordinators was restarted, another shard's jobs rolled back without end.
- **Cause:** The older coordinator still counted the empty shards, which the restarted one did not know. It was above its share, and the other was at its own.
- **Fix:** Only shards with jobs count, and only they are moved. All coordinators know those from the job records.
- **Test:** `test_empty_shards_that_a_new_coordinator_does_not_know_are_not_balanced` in `tests/cluster/coordinator/test_leases.py`.
- **Cost:** None. A deletion alone still moves no shard, so it can leave the coordinators unbalanced.
