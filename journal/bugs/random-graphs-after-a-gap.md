# Two random graphs reordered results in a replay

- **Found by:** a review, with seeds 710 and 729 of the random graphs. That script and its input were not kept, so both were rerun with a rebuilt one that traces the readers.
- **Symptom:** In an operator that gets timer or window results beside other records, the live run and the replay had different orders.
- **Cause of 710:** Its event time runs at five times the clock, so a pause of 4 s is a real jump. Live, the records after it pass while the watermark waits.
  The first difference was at a traced jump, and the run without pauses had none.
- **Cause of 729:** Its graph has such an operator only with input that is out of order, where 3 of 3 runs differed, and 0 of 3 with ordered input.
  If a series' first record is ahead of its successors, the series has no watermark, so the first epoch does not stop at the ceiling. Its records then fire
  their keys' timers before the watermark does. Each key keeps its order, but a later `key_by` shows the difference. Whether the review saw this is unknown.
- **Fix:** None for these. Waiting at every jump [stopped timely records](jump-wait-in-a-recovery.md), and the merge times of disordered records depend on how many successors were read.
  Two related bugs of ordered input are fixed: [a pause in a catch-up](gap-at-the-end-of-a-backlog.md) and [a fault in a first backlog](first-backlog-after-a-fault.md).
- **Test:** `test_result_precedes_the_record_after_a_gap_in_a_recent_backlog` and `test_first_outlier.py` in `tests/known_issues` are expected to fail.

## Which forms can be fixed

- **A silent partition, or times that lead the clock:** [none](../in-band-watermarks.md#what-remains). The input does not record when it arrived.
- **Times out of order:** none. A partition has a record of 60 s, and then records from 10 s on. If those arrive 11 s after it, the jump is confirmed and fires the windows before 60 s. If they arrive
  with it, it must move no watermark. Both runs leave the same input, so its replay differs from one. The form in `test_first_outlier.py` alone may have a fix; none was built.
- **A gap near the end of a catch-up:** until its successors arrive, the record after a pause equals an outlier. Following it [lost records](gap-at-the-end-of-a-backlog.md), and waiting
  [stopped timely ones](jump-wait-in-a-recovery.md). Both were built and undone.
