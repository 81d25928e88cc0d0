# A rounded mean allocation inflated the saving

- **Found by:** an independent check, r2d 5.
- **Symptom:** A job with `--static-slots` that lagged on one node showed a saving of 50%.
- **Cause:** The mean of its allocation, 2.36 slots, was rounded up to two nodes at every time.
- **Fix:** Each span of an allocation has its own slots. Stored allocations without `span_slots` keep their mean.
- **Test:** `test_static_nodes_are_rounded_up_at_each_time`.
- **Cost:** A deleted job keeps one span for each change of its allocation, at most 240, for a day.
