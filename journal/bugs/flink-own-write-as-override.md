# `flink --apply` took its own write for another client's override

- **Found by:** an independent check, s2-connectors 9.
- **Symptom:** After a lost reply to the write that lowers the upper bounds of a job that is short of slots, the job kept its
  parallelism as an override. A review found the same for a rescale that Flink applies after it was given up as lost.
- **Cause:** Own writes were known only from their reply, or while their rescale was pending.
- **Fix:** Every write's upper bounds are stored before it is sent, until they are read back or Flink rejects them.
- **Test:** `tests/flink/test_job.py`: `test_lowered_upper_bounds_are_no_override_after_a_lost_reply` and
  `test_delayed_own_write_is_no_override`.
- **Cost:** One file write per request. If a write is lost and another client requests exactly its bounds, they are no override.
