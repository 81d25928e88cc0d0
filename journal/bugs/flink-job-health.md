# Published Flink jobs had the wrong health

Found by an independent check, interfaces 15: a job without TaskManagers stayed healthy, and a cancelled one raised an alert for a day.

Cause: the state `recovering` was unknown to the controller, and a job's end was never reported. Fix: such a job is `starting` and then `stalled`,
its end is reported, and an ended job can be deleted. Operator names in a report are validated, since they become metric labels.

Tests: `test_job_that_waits_for_slots_becomes_stalled` and `test_end_of_a_job_is_published` in `tests/flink/`, and the tests of external jobs in
`tests/cluster/controller/test_http_server.py`. Cost: none.
