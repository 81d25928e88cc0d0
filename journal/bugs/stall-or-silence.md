# A stall cannot be told from silence

- **Found by:** a review (K7), and an independent check, eventtime K7 and N14. Both stay open, and no fix is possible.
- **Symptom:** The first stall of a partition splits a session. Conversely, a flush beside a busy partition that has just
  fallen silent lacks a session end that the replay has.
- **Cause:** Take a timeout of 6 s, and a key that clicks at 0 s and 12 s in partition A, while B has been silent since 0 s. In
  one run, B has nothing more. The input arrived in time order, so the live run must equal the replay: `click, close, click`.
  In the other, B later delivers clicks at 4 s and 8 s, and there must be no `close`. Both runs have seen the same bytes at the same
  times when the click at 12 s arrives. Records never wait for an empty partition, so both commit the same output for it,
  and one is wrong. That holds whether A delivers at once or in a flush.
- **Choice:** The timer fires unless B has lagged before, or A's flush suggests an outage and B is overdue. Holding the key's
  records until the watermark decides would be right in both runs, but delays them by up to `idle_timeout_s`. That breaks
  the freshness target, and the promise that records never wait.
- **Test:** `tests/known_issues/test_watermarks.py` runs both continuations of each prefix. One of each pair passes, and the other
  is expected to fail.
