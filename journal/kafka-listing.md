# Listing Kafka partitions with each poll

## Problem

A job noticed an added partition after up to 4.5 s, while the watermark advanced. With the default `max_delay_s` of 5, a record that was 3 s old was dropped as late.

## Options

| Option | Outcome |
| --- | --- |
| Wait for a listing that begins after the epoch's polls | [Undone](bugs/late-records-of-an-added-kafka-partition.md): the sequential round trips made ordinary jobs lag |
| Let the watermark always trail the latest completed listing by an epoch | Not built. Timers would have another position in every live run than in its replay |
| Request the listing together with the end offsets, and let the watermark trail only if its reply is late | Chosen |

A reader already described the topic with each poll, to verify its ID, so brokers with topic IDs get no additional request.
The epoch waits for the reply as long as the offsets took, or 0.1 s. After that, records flow and the watermark stays where it was when the last answered listing began.

The two requests are concurrent, not atomic. A record can still be late if its partition is created, found by a producer and written between the two replies.
