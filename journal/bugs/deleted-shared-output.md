# `delete` freed shared output only on a full disk

- **Found by:** an independent check, s2-operations 4.
- **Symptom:** Nearly all of a deleted job's 21 MB stayed in bundles with a few bytes of another job, also once the disk filled.
- **Cause:** Holes were punched only on a full disk, and retention then removed the commits that named the ranges.
- **Fix:** The collector punches a deleted job's output parts before it stores the history revision without them.
- **Test:** `test_deletion_frees_its_part_of_a_shared_bundle_before_the_disk_is_full`.
- **Cost:** One `open` for each of a deleted job's parts in a directory store.
