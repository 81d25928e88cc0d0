# One stale job record stopped its whole shard

- **Found by:** an independent check, r2d 1; a regression of [this fix](owner-without-metadata.md).
- **Symptom:** A coordinator without etcd took its shard back from a killed peer, and started none of its jobs.
- **Cause:** The takeover waited for the record of each job that had changed under the peer.
- **Fix:** It discards those records and reads them in the background, as it does missing ones. Those jobs still wait: a stale record could repeat a rescale or undo a cancellation.
- **Test:** `test_stale_record_delays_only_its_own_job`.
- **Cost:** None.
