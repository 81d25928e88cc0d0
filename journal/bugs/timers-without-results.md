# The spelling of a timer without results changed later timers

- **Found by:** an independent check, eventtime N11.
- **Symptom:** With a cleanup `on_timer` that was a lambda or returned `[]`, five sessions after a `key_by` became one in a backlog.
- **Cause:** Records fire no timers below a re-keyed timer that may emit, and only a plain function that returns None counted as silent.
- **Fix:** So do an empty list or tuple and the result of `setattr`, also in a partial, a method or a callable object.
- **Test:** `test_timer_without_results_keeps_the_order_of_its_stream` in `tests/engine/test_event_time_graph.py`.
- **Cost:** None. No inspection can recognize every such function; the others are a case of [time merges](../time-merge.md).
