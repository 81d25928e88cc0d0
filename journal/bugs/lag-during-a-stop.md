# An outage did not wait for a lag that began during a stop

- **Found by:** a review, which compared the watermarks of random inputs with and without faults.
- **Symptom:** A series began to lag by 15 s while the job was stopped, and all input then paused. The watermark passed that series, so its buffered
  records were late. The undisturbed run waited.
- **Cause:** A lag was measured only by the order of arrival, and a backlog merges in order.
- **Fix:** After a gap between polls, the append time of a series' last record shows whether its delay has grown. If that record also arrived
  over `idle_timeout_s` after the lag can have started, the series holds the watermark like one with a steady lag.
- **Test:** `tests/cluster/coordinator/test_unobserved_arrivals.py` runs each input undisturbed, with a stop and with a slow epoch.
- **Cost:** Two stored fields per series. A file has only its last append time, so one late flush during a stop counts as a steady lag too.
  Of 500 random inputs with changing lags and stops up to their end, 69 instead of 65 ended with another watermark than the undisturbed run.

## Without append times, no fix is possible

The job stops at 10 s. At 65 s it finds records up to 65 s in A, and up to 50 s in B. In one history B was timely and ended at 50 s:
the undisturbed run closes the windows up to 65 s. In the other B lagged by 15 s and has more: the undisturbed run stays at 50 s.
The bytes are equal, and so is the silence that follows. Waiting withholds the first history's results without end, and not waiting makes the
second one's records dead letters. The engine does not wait, since every sparse partition has the first history.
That applies to a custom source without `append_times_ms`, and to Kafka messages whose timestamps are their event times.
`tests/known_issues/test_equal_histories.py` runs both histories.
