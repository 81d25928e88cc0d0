# A drain waits for the queued epochs of a job with slow calls (open)

- **Found by** an independent check (r4b 3). With batch calls of 6 to 14 s, a drain took over 130 s.
- **Cause.** The control loop requests no drain while a job has a rescale in flight, and the slow calls had caused an overload migration. Each phase of a live rescale waits for epochs,
  which queue behind those already started. With calls of 14 s, the coordinator's log showed 98 s (7 calls) in the reserve phase and 28 s in the prefetch phase; the switch had taken 24 s at the timeout.
  The reserve phase may wait 120 s for its size report, and only a drain's own request is aborted by a stall.
- **Not attempted.** Withdrawing the migration is not enough, because the drain's own rescale waits for the same epochs. A restart of a working job instead would need a new threshold.
- **Test.** `test_drain_does_not_wait_for_an_earlier_rescale_that_stays_in_flight` (expected failure) shows the first wait.
