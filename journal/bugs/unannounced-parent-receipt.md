# A parent was verified with an outdated receipt

- **Found by:** a review that repeated the case of r4d 2. In 2 of 17 runs, a whole part of about 650 valid child rows became dead letters and was missing from the table.
- **Cause:** A worker published a parent's part, and a failover lost it before its receipt was announced. The child's rejection verified only the previous epoch.
  A test shows this mechanism. That it caused those two runs is inferred.
- **Fix:** The verification uses the worker's own receipt if that has a later epoch than the announced one.
- **Test:** `test_parent_is_verified_with_the_receipt_that_is_not_announced_yet`
- **Cost:** None. As before, the searches for rejected rows can delay the recovery by 10 to 20 s at 2,000 rows per second.
