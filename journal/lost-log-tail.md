# The loss of a log's last entries went unnoticed

- **Found by:** a review (K4); reproduced by an independent check, operations.
- **Symptom:** Records that `read` had printed were replaced by recomputed ones, and the job was `running`.
- **Cause:** Only a later entry showed that an earlier one was committed.
- **Fix:** The coordinator also stores its latest committed position, outside the commit path. A takeover that finds less stalls
  the shard, as for any damaged entry. A loss that includes this object, or only entries after it, is identical to a restored
  backup, and stays undetected.
- **Test:** `tests/cluster/coordinator/test_lost_log_tail.py`.
- **Cost:** Up to two more writes a second for each active shard, and one read at a takeover.
