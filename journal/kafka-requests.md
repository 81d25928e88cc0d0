# The Kafka requests of a fleet

## Problem

A job of 20 events/s on 12 brokers held 25 connections, and sent 31 ListOffsets and 2.9 Metadata requests a second. Polling 8 idle partitions
of a topic of 2,048 took 0.35 to 0.75 cores. Brokers could not tell jobs apart, and lag monitors saw nothing.

## Changes

- **The topic's ID is verified only before something is read.** The check keeps a re-created topic from being read at old offsets, so a poll that finds
  nothing does not need it. This alone removes the cost of an idle wide topic.
- **A description replaces the periodic refresh** when it shows the same ID and leaders, and a refresh starts with one. That is one request instead of two.
- **Descriptions are at least 0.5 ms per partition apart.** Each builds Python objects for the whole topic. A topic of 2,048 partitions that is deleted, created and
  filled beyond the job's offsets within one second would be noticed that much later.
- **An epoch reuses the poll that the metrics just made,** if that followed the epoch's command. It saves a poll a second for every kind of source.
- **Offsets are mirrored through the admin client.** The consumer's own commit would have given `group.id` a meaning that it did not have in 0.5, where users
  could have named the group of an older program. The default group is the job's own.

Per job and second, for 20 events/s (measured, one run each of 30 s, on two shared cores). With 12 jobs the epochs are 3 s long.

| Brokers, partitions | Jobs | ListOffsets: before, after | Metadata: before, after | Connections |
| --- | --- | --- | --- | --- |
| 12 mocks, 48 | 2 | 31 (at 90de64f5), 19.2 | 2.9 (at 90de64f5), 1.0 | 25 |
| 12 mocks, 48 | 12 | not run, 7.6 | not run, 0.4 | 25 |
| 3 of Kafka 4.3, 12 | 2 | 7.7, 4.7 | 2.9, 1.3 | not counted |
| 3 of Kafka 4.3, 12 | 12 | 1.7, 1.6 | 0.77, 0.32 | not counted |

The idle wide topic went from 0.755 to 0.045 cores, and a topic of 8 partitions from 0.026 to 0.018 (mocks).

## On real brokers

An epoch that reports loads polled twice, for that report and for the metrics. They now share one poll. `python -m benchmarks.kafka_requests` reads the clients' own statistics.
Per job, on 3 brokers of Kafka 4.3 with 12 partitions and 20 events/s (measured, one run of 24 s each, on two cores):

| Jobs | ListOffsets a second: before, after | Metadata | Fetch | Connections | For 12 brokers (calculated) |
| --- | --- | --- | --- | --- | --- |
| 2, with epochs of 1 s | 4.7, 3.8 | 1.0 | 20 | 7 | 15 ListOffsets, 25 connections |
| 12, with long epochs | 1.6, 1.7 | 0.35 | 20 | 7 | 6.6 ListOffsets, 25 connections |

## What remains

The targets for two jobs on 12 brokers were 13 connections, 12 ListOffsets and 0.3 Metadata requests. They are missed. One poll a second is already 12 ListOffsets, and the search for open
transactions adds a third. An epoch with input needs one description, which is 1 or 0.33 a second. In a fleet only the ListOffsets meet their target.

| Option | Why it was not built |
| --- | --- |
| One client for fetches and offsets | A query waits behind the connection's fetch, for up to `fetch.wait.max.ms`. The consumer's queries also block and fail as a whole, and it cannot report a topic's ID |
| End offsets from the fetch responses | The Python client does not say when the last response arrived, so a dead connection would look like an idle partition, and the watermark would pass it |
| Verify the ID every few seconds | That was [a bug](bugs/kafka-recreated-while-running.md): records were read twice |
| One client for a node's jobs | The agent would need each job's credentials |

On real brokers fetches are now most of the requests: 20 a second, one per message. A job with long epochs could pause its partitions between them and
fetch once per epoch. With no fetch outstanding it could also query offsets on the same connections. That is not built. Unassigning a partition makes
every epoch fetch its last message again, and query its first offset if retention has deleted that. With `pause`, the client purges its queue and chooses where to resume, and the fetcher would take
a wrong choice for a gap of compaction. It needs fault tests of its own.
