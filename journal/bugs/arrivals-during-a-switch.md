# Arrivals during a switch counted as a step

**Found by** a review of recorded metrics. It may be the cause of K28's scale-up 2.6 s after a start, which was not rerun.

**Symptom.** After a migration in a job's first seconds, its rate was estimated at 383 instead of 150 records/s, and it was scaled up for that.

**Cause.** A generation's first interval is ignored, since it includes the arrivals during the switch. But a source can report once before it
has counted any. They then fell into the second interval, which was the only recent sample.

**Fix.** A source's first interval lasts until it has arrivals, for at most 2.5 s.

**Test.** `test_arrivals_during_a_switch_are_no_step_if_the_first_report_precedes_them`.

**Cost.** None.
