# An archive that a mirror renumbered while it waited was read twice

- **Found by:** a review.
- **Symptom:** A generation was repeated if it arrived under two successive names while another transfer of its series was unfinished.
- **Cause:** Its decompressed copy waits for that transfer, and is identified by the archive's inode, which each transfer changes.
- **Fix:** A waiting copy is discarded once its archive has left the directory and a listed archive of that rotation has its bytes.
- **Test:** `test_archive_that_is_renumbered_during_an_unfinished_transfer_is_read_once`.
- **Cost:** None.
