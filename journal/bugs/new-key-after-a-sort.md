# A new key after `sort_by_time` is not in order (open)

- **Found by:** an independent check, t4b 7.
- **Symptom:** With three partitions, ordered input had 278 inversions in 1,950 records under the new key. A replay gives the same output, and 0.4 reorders too.
- **Cause:** A record releases its own key's held records at once, while other keys' earlier ones wait for the watermark, which is the minimum over the partitions.
- **Attempt:** Such a sort released only by the watermark. That fixed the case and passed the workers' tests. An independent check, r4f, found two regressions, so it is not kept:
  a timer on a side branch then fired differently live and in a replay, and beside a silent partition the first output took 42 s instead of 7 s.
- **Test:** `test_sorted_records_keep_their_order_under_a_new_key` in `tests/known_issues/test_order.py` is expected to fail.
