# An outage was missing from the freshness budget

- **Found by:** an independent check, dashboard 1.
- **Symptom:** After a stop of 110 s, a job was 133 s behind, and its budget did not show that.
- **Cause:** A restored policy had no time of its last sample.
- **Fix:** That time is saved, and the lateness since then counts.
- **Test:** `test_outage_of_the_controller_counts_in_the_freshness_budget_once` in `tests/cluster/controller/test_reported_figures.py`.
- **Cost:** One more field in the policy's saved state.
