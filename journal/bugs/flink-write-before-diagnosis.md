# A Flink job that gets advice only had its lower bounds raised

- **Found by:** an independent check, s2-connectors 3.
- **Symptom:** `flink --apply` raised the lower bounds of a job that it first saw during a restore, although the job
  belonged to the Kubernetes operator or took no checkpoints. The job then stopped when a TaskManager was lost.
- **Cause:** A regression: writes depended on the diagnosis, which is empty or outdated until all subtasks run. A missing
  `pendingRecords` metric is diagnosed later still, at the first record.
- **Fix:** Nothing but the withdrawal of the process's own request is written unless all subtasks run. Lower bounds are
  raised only once a source reports `pendingRecords`.
- **Test:** `tests/flink/test_job.py`: `test_job_that_gets_advice_only_keeps_its_lower_bounds_while_it_starts` and
  `test_request_of_the_operator_autoscaler_is_not_modified_during_its_restore`.
- **Cost:** A job's lower bounds are raised after its restore, and for Kafka after its first record. A forward edge that
  breaks before then is repaired by a rescale.
