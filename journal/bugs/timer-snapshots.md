# With dead letters, each timer cost as much as its key's state

- **Found by:** an independent check, t3a 3.
- **Symptom:** A sliding count with `on_error="dead_letter"` could not keep up with 500 records a second on one key.
- **Cause:** Each timer took a [snapshot](call-replay.md), because a repeated call might set another time for a timer that has fired.
- **Fix:** Timers share the snapshots of other calls, and a repetition checks each timer's time. If that differs, the operator processes its batch again with a snapshot before each timer.
- **Test:** `tests/engine/operators/test_timer_replay.py`
- **Cost:** A function whose timers are not deterministic can run twice for a whole batch that has a dead letter.
