# A move off a slow node was withdrawn and planned again

- **Found by:** a run of `wide-steady` (K27).
- **Symptom:** The controller withdrew the move after 2 s, and the job was 10.7 s over its target.
- **Cause:** By reading, and reproduced on the control loop alone: a migration is withdrawn if the job saturates during it, even if the slow node that it relieves is the cause.
- **Fix:** A migration for an overload stays if it takes load off a slow node.
- **Test:** `test_move_off_a_slow_node_is_not_withdrawn_for_the_saturation_that_it_relieves`. The run on many machines was not repeated.
- **Cost:** A scale-up for traffic that rises at the same time waits for that move.
