# `explain` omitted an external limit during a rescale

- **Found by** a review of a timeout of `test_slow_database_does_not_scale_down_the_stages_above_it`, which waits for ten reports of the limit.
- **Cause.** During any rescale, every constraint was reported as `demand`, as in 0.4. Behind a slow sink a rescale takes 10 to 30 s, and probes
  follow each other, so the limit was visible for only seconds in between.
- **Fix.** It is reported during a rescale too.
- **Test.** `test_limit_is_still_reported_during_a_rescale`.
- **Cost.** None; no size depends on it.
