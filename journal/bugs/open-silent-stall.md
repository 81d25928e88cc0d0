# A silent stall (open)

- **Found by:** a review (K21).
- **Tried or found:** Not attempted.
- **Why it stays:** A legal call may be silent for the hang timeout of 60 s. To tell it from a stall, workers must report that they are idle.
- **Test:** `test_job_recovers_soon_from_a_worker_that_receives_no_data` is expected to fail.
