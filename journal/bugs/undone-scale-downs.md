# A scale-down that had failed was repeated

**Found by** an independent check, overshoot 5, and part of overshoot 1 and 3 and scaling 3.

**Symptom.** A producer that appended a batch every 20 s caused the sizes 3, 7, 3, 7, ... without end.

**Cause.** A scale-down that a backlog undid was not counted. The reversal window also ended whenever the estimated load had changed
by 20%, although that estimate was what had been wrong.

**Fix.** Each group counts the consecutive scale-downs that were undone within the reversal window, by a backlog or at an unchanged
arrival rate. It then keeps its size for 12 minutes, four times as long after each further one, and at most 6 hours. Only arrival
rates end the hold early: 20% lower for 2 minutes, without a backlog. Scale-ups are not affected.

**Tests.** `test_each_undone_scale_down_lengthens_the_hold_until_the_rate_falls`, `test_periodic_batches_undo_one_scale_down`.

**Cost.** A job with two backlogs within 12 minutes keeps up to three times its steady size for the hold.
