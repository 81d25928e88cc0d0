# A Flink job was refused its own slots

- **Found by:** an independent check, interfaces 5.
- **Symptom:** After a scale-down, a scale-up was refused for 90 s.
- **Cause:** Flink keeps the surplus slots allocated, so they were neither free nor held.
- **Fix:** Before a refusal, the job's allocated slots are counted.
- **Test:** `test_scale_up_takes_only_the_idle_slots_of_the_job_itself` in `tests/flink/test_job.py`.
- **Cost:** One request per TaskManager in such a cycle.
