# Balancing the coordinators (open)

- **Found by:** a review (K35).
- **Tried or found:** Not attempted.
- **Why it stays:** A new attempt is what fences the old coordinator. Keeping it needs a handover of epochs in flight.
- **Test:** `test_healthy_job_keeps_its_deployment_when_its_shard_moves` is expected to fail.
