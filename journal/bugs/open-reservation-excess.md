# Reservations of 1% over a slot (open)

- **Found by:** a review (K53).
- **Tried or found in simulation:** Rejecting candidates above 1.0 passed the ten seeds, but failed `test_unequal_shares_save_nodes_and_leave_capacity_for_a_lost_one`.
- **Why it stays:** Users would gain nothing: a rescale may reserve up to the overload limit anyway, 1.07 at a target of 0.75.
- **Test:** `test_random_rescales_never_exceed_a_worker_or_a_node` is expected to fail.
