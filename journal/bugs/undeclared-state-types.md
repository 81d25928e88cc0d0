# Changing a state type to `Any` altered stored values

- **Found by:** an independent check, operations 4.
- **Symptom:** After `dict[str, Decimal]` became `dict`, a stored `Decimal` was read as a string.
- **Cause:** The comparison assumed that `Any` reads everything, but most values are stored without their types.
- **Fix:** Only types that MessagePack has itself may become `Any`. Others are a replaced type, which `submit` refuses. A test had asserted that a class may become `Any`, which turns it into a dictionary; it now asserts the refusal. The schemas of 0.4 do not tell `tuple[X, ...]` from a list, or `bytearray` from `bytes`, until the job is submitted again.
- **Test:** `test_changes_that_drop_stored_data_are_found`.
- **Cost:** That change needs `--drop-state`.
