# A step of an output ratio was followed slowly

**Found by** an independent check, overshoot 10.

**Symptom.** A filter passed 40% instead of 2%. The job needed three scale-ups, and was over its target for about 80 s.

**Cause.** The ratio was only smoothed, over 60 s.

**Fix.** The step detector of the costs also follows a rise of the ratio, once that has outlasted the slack.

**Tests.** `test_step_of_an_output_ratio_causes_one_scale_up`, `test_output_that_is_counted_in_batches_is_no_step_of_the_ratio`.

**Cost.** A burst of output that lasts a few seconds can cause a scale-up, as the same burst of arrivals does.
