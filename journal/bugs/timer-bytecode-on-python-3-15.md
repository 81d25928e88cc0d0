# On Python 3.15, every timer counted as emitting results

- **Found by:** a review, which ran the tests on Python 3.15.1.
- **Symptom:** Below a timer without results, other timers fired at other positions than in the tests' reference.
- **Cause:** That version loads `None` with `LOAD_COMMON_CONSTANT`, which the check for functions without results did not know.
- **Fix:** It accepts that instruction too.
- **Test:** `test_timer_without_results_is_recognized_in_the_bytecode_of_python_3_15` in `tests/engine/test_event_time_graph.py`.
- **Cost:** None.
