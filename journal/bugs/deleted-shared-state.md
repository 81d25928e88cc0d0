# A deleted job's state stayed in shared bundles

- **Found by:** a review of the fix for retest3 5.
- **Symptom:** A segment of another job kept the whole bundle, also on a full disk.
- **Cause:** The log forgets the segments of a deleted job, and the collector knew only their paths.
- **Fix:** The collector keeps each root segment's job and range. It punches those that precede their job's committed deletion, once a snapshot
  has the deletion, or at once on a full disk. Segments that were superseded earlier, or whose deletion was folded before the collector started, stay:
  a bundle's header has no offsets, so nothing shows whose bytes they are.
- **Test:** `test_deleted_jobs_state_is_freed_in_a_shared_bundle` and its neighbours.
- **Cost:** The collector holds a range for each live segment instead of a path for each bundle.
