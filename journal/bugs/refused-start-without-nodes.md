# A start that did not fit started and stopped nodes without end

- **Found by:** an independent check, r2e 2. A regression of `state-fit-at-a-start.md`.
- **Symptom:** A job with a key of 22 MB was submitted again to a cluster with disks of 20 MB and no node. In 50 s, 30 nodes were started and 10 starts aborted.
- **Cause:** Without a connected node, the coordinator knew no disk size and reported no large key group. The controller requested nodes, and released them after the refusal.
- **Fix:** Without nodes, the coordinator uses the smallest disk that it has seen.
- **Test:** `test_pending_job_reports_its_large_key_groups_after_the_last_node_has_left`.
- **Cost:** None. A new coordinator that has seen no node still costs one request of nodes.
