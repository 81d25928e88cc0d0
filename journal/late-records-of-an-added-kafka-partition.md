# An added Kafka partition's first records were late

- **Found by:** an independent check, t3b, find 8.
- **Symptom:** With `max_delay_s=1` and input in time order, eight added partitions caused 34 and 81 late dead letters in two runs. The default of 5 caused none.
- **Cause:** The topic's metadata was cached for 3 s, and discoveries were 1.5 s apart. A new partition held the watermark only once it was discovered.
- **Fix:** An epoch moves the watermark only once a listing has begun after its polls. With event times, one worker lists the partitions in each epoch, and again if
  another worker has later records, as for files. It waits 1 s for the reply. Without one, the watermark stays where the last answered listing allows, and the merge waits for up to 10 s.
  After 2 minutes of failures the attempt fails. A worker refreshes its own metadata before it reads a partition that another has discovered.
- **Test:** `tests/engine/connectors/test_kafka_added_partitions.py` and `tests/cluster/coordinator/test_overdue_listings.py`. The former expected failure never
  added the partition to its reader. It now does, because later records wait for that, and it also checks their order.
- **Cost:** One or two metadata requests per epoch and source, and with several readers one more exchange among them. No wide job was measured.

Each figure is a single run on a busy machine, with a scripted broker:

| Case | Before | After |
| --- | --- | --- |
| Metadata requests per second, one reader | 0.6 | 2.0 |
| Highest freshness of that job | 1.9 s | 2.0 s |
| The same with two added partitions, and late records at `max_delay_s=0.2` | 3.8 s, 36 | 3.0 s, 0 |
| The same with a partition added every 3.3 s | 3.8 s, 75 | 8.3 s, 0 |
| Highest freshness if each metadata reply takes 1.5 s, three readers | 4.1 s | 8.6 s and 18.2 s |

In the last case, a first version reached 21 s: requests for offsets share the connection, and always waited behind a listing. After two late replies in a row, listings are now 3 s apart. That helped in only one of two runs; if partitions were added as well, output nearly stopped until the replies were fast again.

A listing is only as current as the broker that answers it. `max_delay_s` must cover the time in which a new partition reaches all brokers.
