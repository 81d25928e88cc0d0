# Saturated survivors (open)

- **Found by:** a review (K48).
- **Tried or found in simulation:** Ten groups of two subtasks on 18 workers leave two groups on three workers: 0.96 busy, and 5.8 s of lag.
- **Why it stays:** Only more subtasks would spread the load further.
- **Test:** `test_saturated_survivors_catch_up_before_the_replacement_arrives` is expected to fail.
