# A Flink job without checkpoints was rewound to its savepoint

Found by an independent check, interfaces 1: `flink --apply` rescaled a job that was started from a savepoint with checkpointing disabled, so it read its input again.

Cause: any restore counted as a checkpoint. Fix: the job's checkpoint interval must be set, and a checkpoint must have been seen to complete under its current ID.

Test: `test_job_is_not_rewound_to_a_savepoint_or_a_manual_checkpoint` in `tests/flink/test_job.py`.
Cost: one request for each execution, and an upgraded job is not rescaled before its first checkpoint.
