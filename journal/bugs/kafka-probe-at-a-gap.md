# A transaction marker hid a re-created topic

- **Found by:** a review of [kafka-fetch-probes.md](kafka-fetch-probes.md).
- **Symptom:** Without topic IDs, the start of a new topic was silently skipped if it had a marker or an aborted message at the last read offset.
- **Cause:** The probe took any gap at that offset for compaction.
- **Fix:** At a gap, the probe continues with the earlier messages of the stored history. It also fetches aborted messages: a committed one never becomes one.
- **Test:** `test_recreated_topic_with_a_transaction_marker_at_the_last_read_offset_is_read_from_its_start`, and the three after it.
- **Cost:** Up to four more round trips after such a gap.
- **Open:** If the new log has no message at any offset of the history, it equals the old one after compaction, which must continue.
  A checkpoint of 0.4 has only the last message, so one gap suffices until the partition is read again (an independent check, r3b, find 4).
  `test_recreated_topic_with_a_gap_at_the_only_known_offset_is_read_from_its_start` is an expected failure.

## A failed fix by timestamps

A probe that met a gap judged the next message instead: before the last read offset, one that was newer than the last read message showed another topic. That read such a re-created topic
from its start. But a compacted topic with the timestamps 1 s, 3 s and 2 s also counted as re-created, and a record was committed twice. Several producers give such timestamps.

## With one stored message, no fix is possible

The checkpoint has offset 3 and the message at offset 2. The log now has messages at 0, 1, 3 and 4. In one history the job has read 0 and 1, and compaction removed 2: it must continue at 3.
In the other, the topic was created again and has a marker at 2: it must read 0 and 1. The checkpoints and the logs are equal. A longer history only moves that case: it would need every message that was read.
