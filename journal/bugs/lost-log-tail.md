# The loss of a log's last entries went unnoticed

- **Found by:** a review (K4); reproduced by an independent check, operations.
- **Symptom:** Records that `read` had printed were replaced by recomputed ones, and the job was `running`.
- **Cause:** Only a later entry showed that an earlier one was committed.
- **Fix:** The coordinator also stores its latest committed position, outside the commit path. A takeover that finds less stalls
  the shard, as for any damaged entry. A loss that includes this object, or only entries after it, is identical to a restored
  backup, and stays undetected.
- **Test:** `tests/cluster/coordinator/test_lost_log_tail.py`.
- **Cost:** Up to two more writes a second for each active shard, and one read at a takeover.
- **Why the rest stays:** A store that loses every write after some moment equals, byte for byte, one whose coordinator crashed at that moment, which must resume.
  Writing the head before each acknowledgement does not help: it is then the newest object, and is lost first. Only a record outside the store could tell
  the two apart. Writing one to the metadata store before each commit becomes readable would stop all output during that store's outages.
  A copy of the head that is written there in the background would miss the same last half second. No witness restores the lost output: it only turns
  the recomputation into a stall, which `repair` ends with the same recomputation. Neither was built.
