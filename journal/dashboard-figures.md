# The dashboard and `status` showed wrong figures

Found by an independent check, dashboard 1 to 7.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An outage was missing from the freshness budget | A restored policy had no time of its last sample | That time is saved, and the lateness since then counts |
| Missing capacity counted as a saving | The static size followed demand that was not served | While a job lags, its estimated static size is at most what it holds |
| The listed slots did not explain the static size | They left out ended jobs | `mean_static_slots` covers the whole period |
| A saturated operator was 32% busy | Three subtasks shared each slot | The share is of the time that a subtask has |
| A job lagged because of an idle operator | Its checkpoint interval exceeded its target | That cause is named first |
| The traffic was outdated after a rescale | Each rescale started a new window | The window continues |
| A simulated aborted rescale was a "migration" | It recorded the unchanged parallelism | It records the requested one, as `bench` does |

Tests: `tests/cluster/controller/test_reported_figures.py`, and `test_job_recovers_from_a_fault_during_a_rescale` in `tests/scenario/simulator/test_simulation.py`.
Cost: one more field in the policy's saved state.
