# The scale-down to an external limit was withdrawn every 2 s

**Found by** an independent check, overshoot 9, whose setup failed in 2 of 8 runs. Its report had this as a lead.

**Symptom.** The limit was confirmed, but the rescale from 21 subtasks to 1 was aborted "for a more urgent one" for up to 2 minutes.

**Cause.** A scale-down is withdrawn if a group saturates meanwhile. The limited group seemed to, since its load is compared with the
reserved slots, which were those of 1 subtask at the decision and of 21 during the move.

**Fix.** A group at an external limit does not count: no scale-up would follow the withdrawal.

**Test.** `test_scale_down_to_an_external_limit_is_not_withdrawn`.

**Cost.** A probe of the limit waits for a move that is in flight.
