# A longer copy was read again after a `chmod` of its backup

- **Found by:** a review.
- **Symptom:** After `rsync --backup --suffix=.DATE` and a `chmod` of the backup before the next listing, the whole file was repeated.
- **Cause:** Only the backup's change time could date the transfer.
- **Fix:** That of the copy can too, since both are renamed together.
- **Test:** `test_longer_copy_is_continued_after_a_chmod_of_its_backup`.
- **Cost:** None.
- **Open:** A `chmod` of both leaves the times of a rotation whose new file repeats the old one's lines, followed by a `chmod`. A copy that is written after its backup was renamed
  makes the same system calls as such a rotation. That rotation must be read whole, so both are.
