# A job leaves a very slow node late

- **Found by:** an independent check, r2e 5. It is no regression.
- **Symptom:** One of three nodes became 20 times slower. The job took all 14 slots of a pool, and was 61 to 80 s late after 90 s.
- **Cause:** Known in part, from one run's history. The slowdown first passed for a rise in cost. The scale-up after 4 s took 36 s, and two more followed.
  The node was named after 59 s, at 50% of normal speed, and reached 8% only after 83 s. The pool was full by then, so the node could not be replaced.
- **Not fixed:** Nothing was tried. Why the estimate is late was not traced, and there was no time to retest a change of the estimator.
- **Test:** `test_job_is_fresh_90_s_after_a_node_slows_down`, an expected failure. It is milder: the simulator finds the true speed, and is 12 s late after 90 s.
