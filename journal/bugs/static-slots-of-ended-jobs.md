# The listed slots did not explain the static size

- **Found by:** an independent check, dashboard 3.
- **Symptom:** After a `cancel`, 1.64 slots were given as the basis of 10.6 nodes.
- **Cause:** They left out ended jobs.
- **Fix:** `mean_static_slots` covers the whole period.
- **Test:** `test_saving_basis_has_the_slots_of_ended_jobs` in `tests/cluster/controller/test_reported_figures.py`.
- **Cost:** None.
