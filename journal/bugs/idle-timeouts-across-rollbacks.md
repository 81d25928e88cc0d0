# Rollbacks kept windows open without end

- **Found by:** a review (K25, K46), and reproduced by an independent check, eventtime K25.
- **Symptom:** With a kill every 15 s and `idle_timeout_s=20`, no window closed in 75 s.
- **Cause:** Every attempt restarted all idle timeouts.
- **Fix:** Checkpoints store each series' last epoch with input, and the Unix times of those epochs. Downtime counts as an
  outage if input follows it. Unlike the reverted 558f8ad, times are rounded to a fixed grid, since ages that are rounded
  again in every short attempt never grow, and a partition without any record is stored too.
- **Test:** every test in `tests/cluster/coordinator/test_idleness.py` also runs with a rollback, and with a handover, every
  7 s.
- **Cost:** About 60 bytes per source in each checkpoint of a job with windows or timers on event times, and up to 800 while
  a series is silent but not idle (calculated). A rollback can lengthen a timeout by 3% and its downtime.
