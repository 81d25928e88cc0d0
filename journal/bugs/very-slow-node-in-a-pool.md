# A job leaves a very slow node late

- **Found by:** an independent check, r2e 5. It is no regression.
- **Symptom:** One of three nodes became 20 times slower. The job took all 14 slots of a pool, and was 61 to 80 s late after 90 s.
- **Cause:** Known in part, from one run's history. The slowdown first passed for a rise in cost. The scale-up after 4 s took 36 s, and two more followed.
  The node was named after 59 s, at 50% of normal speed, and reached 8% only after 83 s. The pool was full by then, so the node could not be replaced.
- **Fixed in part:** A subtask keeps 15% of an equal share, which saturated a slower node until its replacement was ready. A job of any size now leaves
  such a node at once if the others can carry its load. In simulation, lag peaks at 7 s instead of 25 s. The job has less headroom until the replacement is ready.
- **Still open:** The node is found late. A real job that computes found it after about 30 s and two scale-ups, and was up to 30 s late.
  One that sleeps did not find it within 90 s: the waiting subtasks of one group make a single observation, which cannot lower a speed.
  Counting each was not tried, since cold caches on a new node look the same, and so would its replacement.
- **Tests:** `test_job_is_fresh_90_s_after_a_node_slows_down`, and the expected failure `test_very_slow_node_of_one_waiting_group_is_found`.
