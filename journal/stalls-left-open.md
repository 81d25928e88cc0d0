# Late output that stays a known issue

Each was found by a review, and has an expected failure in `tests/known_issues`. Figures are simulated.

| Issue | What was tried or found | Why it stays |
| --- | --- | --- |
| A lost machine (K16) | With 210 GB on 15 one-core nodes, the 14 survivors are saturated. The lag is 13 s when new nodes arrive, peaks at 77 s while they load 85 GB, and is 1.5 s again 420 s after the loss | It needs spare capacity or cheaper transfers. The real runs ended after 228 and 381 s, so they neither confirm nor refute this |
| Saturated survivors (K48) | Ten groups of two subtasks on 18 workers leave two groups on three workers: 0.96 busy, and 5.8 s of lag | Only more subtasks would spread the load further |
| Cheap first records (K17) | After a rise in cost of 3, 5, 10 and 50 times, the first affected epoch takes 2.1, 3.2, 5.9 and 28 s, and later ones queue behind it | That epoch is admitted before any costly record is seen. Smaller epochs for every backlog would lower its throughput |
| Reservations of 1% over a slot (K53) | Rejecting candidates above 1.0 passed the ten seeds, but failed `test_unequal_shares_save_nodes_and_leave_capacity_for_a_lost_one` | Users would gain nothing: a rescale may reserve up to the overload limit anyway, 1.07 at a target of 0.75 |
| A silent stall (K21) | Not attempted | A legal call may be silent for the hang timeout of 60 s. To tell it from a stall, workers must report that they are idle |
| Balancing the coordinators (K35) | Not attempted | A new attempt is what fences the old coordinator. Keeping it needs a handover of epochs in flight |
