# A new mirror gets a false warning of a replaced file

- **Found by:** a review, with a soak test of `rsync`.
- **Symptom:** "was replaced before the job had opened it", although every record was read.
- **Cause:** Two transfers of one file fell between two listings, and the second became a partition. Only a rotated file marks a name as a mirror's, and there was none yet.
- **Fix:** None. A longer copy and a batch that overwrites an unread one give the same events, and the replaced bytes are gone. The warning stays, because the second case is a loss.
- **Test:** `test_new_file_that_is_transferred_twice_between_two_listings_is_not_reported`, an expected failure.
