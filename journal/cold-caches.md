# Warm-ups counted as costs and as external limits

**Found by** an independent check, overshoot 1 and 2. K29 suspected the same after a rollback.

**Symptom.** With a per-key cache, constant traffic caused 37 rescales in 400 s. With lazily loaded models, a load of 0.1 slots got up to 31
subtasks, and a needed scale-up was undone as `external_limit`.

**Cause.** The exemption for cold caches ended after 2.5 s of misses, and the next interval became the cost. Each resulting rescale caused
new misses. A new attempt, as after a rollback or in restart mode, had no exemption, and neither had the limit detector.

**Fix.** A higher cost after a move can be permanent, as behind a lock, so waiting for its end would delay every job. `warm_up.py` instead
learns which operators warm up: those whose cost has fallen by a third within 2 minutes of a start or move. While they miss, costs, skew and limits
are not measured, and the backlog gets no subtasks unless it would outlast several warm-ups. A migration does not restart the first comparison:
in one real run of each case it coincided with the end of the warm-up. A new attempt is as cold as a move. A first cost
justifies a scale-up only after 30 records or 30 s.

**Tests.** `test_cache_misses_after_a_rescale_cause_no_scale_up`, `test_models_that_the_first_calls_load_cause_no_scale_up`,
`test_models_that_new_subtasks_load_are_no_cost_and_no_external_limit`.

**Cost.** Such a job lags while it refills its caches. If its cost rises for good at the moment of a move, the scale-up comes 2 minutes late.
A job with calls of a second or more gets its first scale-up after 30 s instead of 3.
