# `--reset bounds` was ignored beside `--bounds`

- **Found by:** an independent check, t4c 4.
- **Symptom:** Other operators kept their bounds.
- **Cause:** The new bounds replaced the reset in one merge patch, which keeps the operators that it does not name.
- **Fix:** The patch resets each operator that has bounds.
- **Test:** `test_reset_of_bounds_applies_before_the_bounds_of_the_same_command` in `tests/cli/test_commands.py`.
- **Cost:** One more request for that combination. Bounds that another client adds between the two stay.
