# A node's wrong clock turned valid records into dead letters

- **Found by:** an independent check, s1-clients 4.
- **Symptom:** After a failover from a node that was 60 s ahead, the records of a source without `time` were late for about
  as long. After a clock that was 2 days behind had been corrected, valid times were rejected as future ones.
- **Cause:** Records were dated by the local clock alone. Times were validated against the clock of watermarks, which accepts
  a forward step only after 10 minutes.
- **Fix:** Each epoch tells a source the highest watermark below it, and it dates no record earlier. Validation follows a
  forward step at once.
- **Test:** `tests/engine/connectors/test_node_clocks.py`.
- **Cost:** Until the clock reaches that watermark, those records share one window. A node that is still over a day behind
  rejects current times.
