# Heap state of unknown size was scaled down

- **Found by:** an independent check of the heap limit.
- **Symptom:** Without a checkpoint's size, a job with the `hashmap` backend was sized as if it had no state.
- **Cause:** Only a disk limit made a scale-down wait for that size.
- **Fix:** A heap limit does too. A job without periodic checkpoints, which is never rescaled, still gets advice.
- **Test:** `test_scale_down_of_heap_state_waits_for_a_checkpoint_size`, `test_heap_state_is_not_scaled_down_while_only_a_restore_is_known`
- **Cost:** A first scale-down waits for one checkpoint.
