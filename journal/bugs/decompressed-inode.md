# A decompressed copy was taken for a deleted input file

- **Found by:** a review of a test that failed now and then.
- **Symptom:** After a restart, a record was repeated and generations were out of order.
- **Cause:** The temporary file of an archive can get the inode of the deleted original, if both are on one file system. A partition whose proof was only a header then continued in another generation's copy.
- **Fix:** A closed file is never attached to a decompressed entry by its inode.
- **Test:** `test_decompressed_copy_is_not_identified_by_the_inode_that_it_reuses` forces the reuse. It reproduced the wrong order; that the repeat has the same cause is from reading.
- **Cost:** None.
