# The end of a backlog counted as a change of load

**Found by** CI on a processor without AVX-512: `fleet-spikes` had 4 reversals, and none with AVX-512.

**Symptom.** One job was scaled up for a spike's backlog 8 s after the rise had ended, and down again 120 s later at the same
traffic. That is one reversal for each of its four operators.

**Cause.** A scale-up stored its load together with the load of the backlog. Once the backlog had drained, the load seemed to have
fallen, and the reversal window did not apply if the backlog had added over 20%. It had added 20% here, so rounding could decide.

**Fix.** A scale-down that only removes a backlog's subtasks, at an unchanged load, waits until the reversal window has ended or they
have cost their budget. The budget is the whole job's: one per group caused an additional rescale for each group.

**Test.** `test_drained_backlog_is_no_change_of_load_within_the_reversal_window`, and `test_fleet_spikes` with the same seed and limit.

**Cost.** At most nine lead times of the job's slots per backlog, or about 1% of a day where nodes start in 90 s.
