# Cheap first records (open)

- **Found by:** a review (K17).
- **Tried or found in simulation:** After a rise in cost of 3, 5, 10 and 50 times, the first affected epoch takes 2.1, 3.2, 5.9 and 28 s, and later ones queue behind it.
- **Why it stays:** That epoch is admitted before any costly record is seen. Smaller epochs for every backlog would lower its throughput.
- **Test:** `test_epochs_stay_short_after_a_low_first_cost_estimate` is expected to fail.
