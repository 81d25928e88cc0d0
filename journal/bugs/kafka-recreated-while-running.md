# A topic that was re-created under a running job was partly read twice

- **Found by:** an independent check, connectors 4.
- **Symptom:** With `skip_deleted=True`, 20 to 58 records of the new topic were repeated.
- **Cause:** The topic's ID was refreshed every 3 s. Until then the new topic counted as a truncation, and was read
  under the old partition names.
- **Fix:** Each poll of the end offsets also queries the ID, and so does a lost position. A lagging broker cannot bring
  the former ID back.
- **Test:** `test_topic_that_is_recreated_between_two_refreshes_is_read_once` in
  `tests/engine/connectors/test_kafka.py`.
- **Cost:** One Metadata request per poll, beside ListOffsets. A controller that does not reply delays a poll by 1 s
  every 10 s.

## Again, after a slow reply

The test failed once in seven runs on a busy machine. After a slow reply the ID was not queried for ten times as long, and a poll in that time read the new topic from the old offset.
Such a poll now makes the next fetch start one message early and compare it, which needs only the leader. A partition without such a message queries the ID regardless.
Withholding the end offsets until a reply would also cover a timeout of that query, but one unresponsive broker would then delay every partition.

## By contract

A partition without such a message was still read if that query took over 1 s. Now the fetcher returns a partition's first messages only after a request for the ID, sent after their fetch, has confirmed it.
Until then the partition keeps its backlog and counts as unavailable, so it holds the watermark and the job is unhealthy after 10 s.

| Option | Result |
| --- | --- |
| Withhold the end offsets of all partitions | Not built: one unresponsive broker, which the client has picked as the controller, would stop every partition |
| Withhold those of partitions without a read message | Not built: the ID is then verified before the fetch, which the new topic can still answer |
| Confirm the ID after the fetch | Chosen. It costs one Metadata request for the first messages, which all fetched partitions share |

A second gap: if the new topic had a transaction marker at the offset of the last message that was read, the comparison took it for compaction. A missing message now makes the fetcher query the ID.
