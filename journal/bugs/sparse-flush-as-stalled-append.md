# A sparse flush passes for a stalled append

- **Found by:** an independent check, r3c 3; a regression of the fix for stalled appends.
- **Symptom:** With times in whole seconds, a session closed early after two forwarders had flushed 4 s apart.
- **Cause:** The first flush had one record of the last second before the outage, and a current one. A stalled append gives the same input.
- **Fix:** None. The fix stays: a stalled append needs only a busy machine, and gave 1,159 wrong rows in the promise check.
- **Test:** `test_flush_of_one_repeated_time_and_a_current_one_waits_for_the_other_series` is expected to fail.
- **Cost:** None.

## No fix is possible

All input stops at 10 s. At 20 s, A delivers a record of 10 s, and at 21 s a current one, while B has nothing. If one producer stalled in an append, B has no buffered records, and the
current record must fire the timers before it. If two forwarders stalled, B has some that postpone those timers, and it must not. The input is equal until that record is committed:
`test_records_after_a_stalled_append_fire_timers_up_to_their_times[second part-none]` runs it with the first answer, and the expected failure with the second.

**Failed fix.** A time in whole seconds no longer identified an append. The expected failure passed, but five cases of stalled appends with such times failed. It only exchanges the two errors.
