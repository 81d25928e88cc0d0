# A drain waits for a sink that hangs (open)

- **Found by** an independent check (retest of the third operations report's fixes, 7). A drain 6 s into the hang was unfinished after 45 s.
- **Cause**, from reading. The request precedes `STALL_REPORT_DELAY_S`, so it lacks `may_restart`, and a live rescale needs further epochs.
  A second drain also waits, because `describe_stall` is empty before an attempt's first checkpoint.
- **Fix.** None has been built. The coordinator could restart a pending drain once the attempt stalls.
- **Test.** `tests/known_issues/test_drain_before_stall.py`, an expected failure.
