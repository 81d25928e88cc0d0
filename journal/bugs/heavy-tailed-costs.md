# Rare slow calls counted as steps of the cost

**Found by** an independent check, overshoot 3.

**Symptom.** With 1 or 2% of the calls taking 0.5 or 1 s, a job at constant traffic had 8 to 14 rescales in 280 s, between 1 and 15 subtasks.

**Cause.** Three intervals on one side of the prediction were a step, whatever the noise, and the last of them became the cost. So did the
first interval after each rescale. High intervals were clipped, which made the estimate too low in between.

**Fix.** `steps.py` measures the variance of the busy time. A step must exceed four standard deviations, clipping starts at three, and one
interval replaces the cost only as far as it is precise. The same variance gives a small group headroom for the queue behind a slow call,
and is deducted from its busiest subtask, whose noise had caused rebalances.

**Tests.** `test_rare_slow_calls_are_no_steps_of_the_cost` and `test_step_of_a_heavy_tailed_cost_gets_its_scale_up`, on a seeded model with
single records. In 700 s of that model, the three reported jobs had 6 to 38 reversals before, and 0 to 2 after.

**Cost.** Such a job can get up to three times its load in subtasks, and a real step of its cost takes more than three intervals to confirm.
