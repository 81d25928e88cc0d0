# A backlog got more than three times the steady size

**Found by** an independent check, overshoot 11.

**Symptom.** After a node shortage, jobs went from a steady size of 4 or 5 to 16 to 20.

**Cause.** The limit applied to the load, which was then divided by the saturation that had been measured on overcommitted nodes.

**Fix.** The limit also applies to the resulting parallelism.

**Test.** `test_backlog_after_a_node_shortage_gets_at_most_three_times_the_steady_size`.

**Cost.** A job whose workers do saturate early drains a large backlog more slowly.
