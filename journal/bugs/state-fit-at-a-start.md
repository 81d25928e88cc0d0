# A start, a takeover's recovery or a restored savepoint overfilled a disk

- **Found by:** a review of the fix in `state-fit-sizes.md`.
- **Symptom:** Four key groups of 0.55 disks each were started on three nodes, or recovered onto them by a new coordinator. `rollback --state` restored 1.5 disks of state onto one node.
- **Cause:** The log had only each operator's total, a start assigned key groups round-robin, and a restore kept the assignment without a check.
- **Fix:** Checkpoints and savepoints have the key group sizes. A job without a placement reports its large key groups, and the controller reserves a disk for each. The coordinator moves key groups off a disk that round-robin would overfill, and refuses a start that still does not fit. A restored savepoint that does not fit ends the placement, so the controller places the job anew. Nothing waits for a measurement.
- **Test:** The last four tests of `tests/cluster/coordinator/test_state_fit.py`, and `test_start_gives_each_large_key_group_a_disk`.
- **Cost:** 4 bytes per key group in the log, at most every 3 s and only after 256 KiB of change. A stopped job with a key group larger than any disk stays pending.
- **Left:** Growth after the last report, at most 3 s before the stop. Only a report in every checkpoint would cover it. The segments' sizes do not tell growth from rewrites.
