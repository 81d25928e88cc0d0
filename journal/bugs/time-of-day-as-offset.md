# Files such as `app-2026-12-14-06:00.jsonl` were read out of order

- **Found by:** an independent check, s2-connectors 7.
- **Symptom:** A backlog of three December days was read as [0, 4, 8, 1, ...].
- **Cause:** Since [times are compared in UTC](file-name-order.md), `-06:00` counted as an offset, and the date before it as a date and a time.
- **Fix:** An offset must follow a date with an hour and a minute.
- **Test:** `test_time_of_day_after_a_hyphen_is_no_offset`.
- **Cost:** None.
