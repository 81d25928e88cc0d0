# A sparse flush passes for a stalled append

- **Found by:** an independent check, r3c 3; a regression of the fix for stalled appends.
- **Symptom:** With times in whole seconds, a session closed early after two forwarders had flushed 4 s apart.
- **Cause:** The first flush had one record of the last second before the outage, and a current one. A stalled append gives the same input.
- **Fix:** None. The fix stays: a stalled append needs only a busy machine, and gave 1,159 wrong rows in the promise check.
- **Test:** `test_flush_of_one_repeated_time_and_a_current_one_waits_for_the_other_series` is expected to fail.
- **Cost:** None.
