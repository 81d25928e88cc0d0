# A job stayed throttled after its memory leak had ended

- **Found by:** a review of one failure of `test_faulty_jobs_do_not_affect_a_job_on_the_same_node` on a busy machine.
- **Symptom:** After four kills for memory and the removal of their cause, the job did not process 6,000 records in 60 s.
- **Cause:** Each kill of a retry slowed the growth of epochs eightfold, also if they had only one record. They then stayed at one record for 512 s.
- **Fix:** A failure at one record shows nothing about the size of epochs, so it does not slow their growth further.
- **Test:** `test_failures_of_epochs_with_one_record_do_not_slow_the_growth_further` in `tests/cluster/coordinator/test_size_bounds.py`.
- **Result:** In one run of that test with more kills, the job took 4 s instead of 18 s.
- **Cost:** None was seen. Kills of larger epochs count as before.
