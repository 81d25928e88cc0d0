# A node's clock that stayed behind rejected current times

- **Found by:** an independent check, s1-clients 4.
- **Symptom:** On a node that was over a day behind, valid records became dead letters.
- **Cause:** Times were validated against that node's clock alone.
- **Fix:** Each epoch carries the coordinator's time, and a time is rejected only if it is in the future on both clocks. If both are behind,
  a current time is indistinguishable from a future one, and stays a dead letter, which can be appended again.
- **Test:** `test_time_is_rejected_only_if_it_is_in_the_future_on_both_clocks`.
- **Cost:** About 30 bytes per epoch and node. While a coordinator's clock is ahead, future times within its lead are accepted; watermarks do not use that clock.
- **Attempt for two slow clocks:** The time at which a record was stored, such as its file's modification time, served as a third clock. That passed the expected failure.
  But with correct clocks, a record dated two days ahead was then accepted if its file had that date too, as after a copy from a producer with a fast clock.
  The job sees the same in both cases, and one wrong producer is likelier than two wrong hosts, so it was not kept.
