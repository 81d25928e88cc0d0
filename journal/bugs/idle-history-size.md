# A long idle timeout slowed every checkpoint

- **Found by:** a review.
- **Symptom:** With `idle_timeout_s` of 4 hours, four epochs per second and a silent series, encoding one source's activity took 35 ms of the coordinator's
  event loop at each checkpoint. With an infinite timeout, its memory grew by 160 bytes per epoch without end.
- **Cause:** `SourceActivity` kept one element for each epoch with input within the timeout.
- **Fix:** Epochs within the same 0.1% of the timeout share an element. The same call takes 0.9 ms.
- **Test:** `test_input_history_does_not_grow_with_the_idle_timeout` in `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** A timeout can end 0.1% later.
