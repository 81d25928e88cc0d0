# `state.update` with repeated indexes damaged state

- **Found by:** an independent check, core 6.
- **Symptom:** `KeyError` crashes in a loop, also after corrected code restored the checkpoint.
- **Cause:** The store assumes distinct rows. A repeated row was checkpointed several times, and its old value was subtracted from its file each time, so files with live values were deleted.
- **Fix:** `update` keeps the last value of each row, as NumPy does. Loading drops the repeated rows of checkpoints that earlier releases wrote.
- **Test:** `tests/engine/operators/test_repeated_indexes.py` and `test_delta_of_release_0_4_with_repeated_rows_is_restored`.
- **Cost:** A sort per update by indexes, and one per loaded segment on a background thread.
