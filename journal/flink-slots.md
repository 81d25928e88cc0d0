# A Flink job was refused its own slots, or never autoscaled

Found by an independent check, interfaces 5 and 7.

- After a scale-down, a scale-up was refused for 90 s. Flink keeps the surplus slots allocated, so they were neither free nor held.
  Before a refusal, the job's allocated slots are now counted. Cost: one request per TaskManager in such a cycle.
- A job with fewer slots than it requested stayed `rescaling`. The difference was adopted as a rescale without a deadline.
  It now ends after `--rescale-timeout-s`, unless it is another client's override, and upper bounds above `--bounds` are lowered.

Tests: `test_scale_up_takes_only_the_idle_slots_of_the_job_itself` and `test_job_with_fewer_slots_than_it_requested_is_autoscaled` in `tests/flink/test_job.py`.
