# Freshness is overstated during a catch-up

- **Found by:** a review (K9), and again by the promise check, seed 1009.
- **Symptom:** In a job's first seconds, `status` said 6.2 to 7.2 s while the oldest uncommitted record was 3.5 to 4.5 s old.
- **Cause:** Input that no poll saw arrive counts from the last poll, or from the submission, until all of it is read.
- **Fix:** None is possible for files without giving up the upper bound. Take two producers during a stop from 0 to 20 s. One appends steadily. The other appends the same lines at 0 s, and only the last at 20 s. They leave equal bytes and modification times, so `status` must give both one figure, and the second needs the higher one. Event times do not decide it, since a producer's clock may be ahead.
- **Test:** `test_freshness_falls_while_the_input_of_an_outage_is_read`, an expected failure
- **Cost:** None.
