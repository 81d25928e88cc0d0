# A deferred archive was read twice

- **Found by:** an independent check, r2c 8.
- **Symptom:** With `compress`, `rsync -a` and three rotations in 5 s, one generation was repeated without a warning.
- **Cause:** During [the wait for a mirror's rotated file](mirror-transfer-order.md), the decompressed copy of the replaced `.1.gz` was kept, and that of `.2.gz` was added.
- **Fix:** That wait is [undone](deferred-batches.md). The older wait for an unfinished transfer has the same effect if it spans two rotations; that case is open.
- **Test:** `test_archive_that_a_mirror_transfers_under_its_next_name_is_read_once`, and the expected failure `test_archive_that_is_renumbered_during_an_unfinished_transfer_is_read_once`.
- **Cost:** None beyond that of the undo.
