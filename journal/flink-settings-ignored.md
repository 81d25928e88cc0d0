# `flink --apply` acted against its settings

Found by an independent check, interfaces 2, 3 and 13.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a restart, a paused job was rescaled outside its configured bounds | The command line's settings applied until the controller's arrived | A published job gets no write before the controller's first reply |
| With `--publish`, another client's second rescale was reverted | The report had the override as bounds, which came back as the user's | The report has only the user's settings. A manual rescale against an override is refused in the history |
| `--bounds` rescaled a job that got "Advice only" | Bounds take precedence over `advisory`, which was the only guard | The diagnosis itself blocks the write |

Tests: `tests/flink/test_publishing.py`, and `test_reported_settings_do_not_turn_an_override_into_bounds` and
`test_bounds_do_not_rescale_a_job_that_gets_advice_only` in `tests/flink/test_job.py`.
Cost: a published job that is attached while the controller is unreachable is not rescaled until it answers.
