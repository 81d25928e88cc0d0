# A failing sink blocked the sink whose output it needed

- **Found by:** an independent check, t3b 4.
- **Symptom:** Two PostgreSQL sinks stalled for ever if the table with the foreign key was declared first.
- **Cause:** A worker had one queue for all sinks, and retried only its head.
- **Fix:** Each sink has its own `Publisher`, and `PublisherGroup` reports an epoch when all have completed it. A sink that fails moves behind the others, also for later checkpoints.
  One that may commit dead letters goes last, so that it rejects no row whose parent is in the worker's queue.
- **Test:** `tests/engine/worker/test_publisher_group.py`
- **Cost:** Failing sinks take turns, so each is retried less often. The coordinator still releases one checkpoint at a time, so a parent row in a later checkpoint stalls the job.
