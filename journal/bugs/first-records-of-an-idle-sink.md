# A sink was sized by its first three records

- **Found by:** a rerun of the case of [a first scale-up without a reference](first-scale-up-without-a-reference.md), in 1 of 24 runs.
- **Symptom:** Three records took 0.3 s, ten times the later cost. The sink got 20 subtasks, whose real rate then passed for a gain, so its external limit was not found.
- **Cause:** A cost that rests on few records delayed a scale-up only if the operator was over 20% busy.
- **Fix:** It also does if all operators of the group have had few records.
- **Test:** `test_first_few_records_of_a_nearly_idle_sink_cause_no_scale_up`.
- **Cost:** A new job whose group has had 1 to 29 records waits up to 30 s for a scale-up that includes it, also for a schedule.
