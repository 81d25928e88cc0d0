# `SystemExit` in an `async` function looked like a hang

- **Found by:** an independent check, s2-operations 7.
- **Symptom:** The job stalled for 60 s, and neither `status` nor `logs` had the exception.
- **Cause:** asyncio raises `SystemExit` and `KeyboardInterrupt` out of the loop, which ended its thread.
- **Fix:** The thread runs the loop again, so the exception reaches the worker, also from a task that the function started.
- **Test:** `tests/engine/operators/test_async_exit.py`.
- **Cost:** None.
