# Exactly once into Kafka

A hand-written sink repeated 21,170 of 200,000 records after one crash. The engine publishes only committed parts, but any worker may repeat one at any later time,
and a key group's consecutive parts can come from different workers. Kafka has no conditional write. It has fencing: `init_transactions` ends the transactions of every earlier producer with the same ID.

## What selects the transactional ID

| Option | Outcome |
| --- | --- |
| The worker or the attempt | Fences nobody: a resumed worker still commits. The IDs grow with each restart |
| The key group | Up to 4,096 producers and transactions for one part, and a new producer whenever a key group moves |
| The checkpoint, as in Flink's sink | The IDs grow with time |
| The part's index | Chosen. It is part of the part's identity, so whoever repeats a part has the same ID. A worker keeps its index when key groups move |

Only transactions of one ID write that ID's cursor, and a producer reads the cursor after it has fenced the others. So its copy is current for as long as it can commit, and a steady
part costs no read. A resumed worker is fenced, connects again, reads the cursor and skips. That fences its successor once, which costs the successor one reconnection.
Key order needs nothing from the sink: all parts of an epoch are published before any later part.

## Where the cursor is

| Option | Outcome |
| --- | --- |
| A consumer group's offset, with `send_offsets_to_transaction` | Needs no topic, but expires after `offsets.retention.minutes`, 7 days. A job that was stopped or idle for longer would silently repeat its last parts. The cursors of all indexes cannot be listed either, which the check after a restore needs |
| A header of the part's last message | Expires with the topic's retention |
| One compacted topic for the cluster | Any job's open transaction would block every job's start |
| A compacted topic for each destination | Chosen. Its readers are blocked only by producers that already block the destination's consumers |

The reader must know where the topic ends. A deposed leader can answer an offset query with an old end, so a new producer commits a tombstone, and reads up to it.
The cursor is a transaction's last message, sent after the others are acknowledged, so a killed worker rarely leaves the cursor topic blocked.

## What librdkafka does

Measured with 2.17 against Kafka 4.3.2, and checked in its source.

- If exactly one record of a batch is invalid, every message of the batch gets that error. A first version would have made their records dead letters. The sink now checks the topic's
  known limits itself, and finds other refused messages by bisection, in aborted transactions.
- After a refused batch and an abort, the same producer failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`. So no producer is used after any failure.
- It does not split a batch that is too large for the topic, so `batch.size` follows the topic's `max.message.bytes`.
- It lacks KIP-890's new epoch for each transaction, so a delayed copy of a repeated commit request could end the next transaction. A producer that reports a connection error during a commit is replaced. No test provokes this.
- The Python binding leaks any exception during whose handling it raises another. Its traceback kept each fenced producer alive, with four threads. The sink drops those tracebacks.
- A refused login reaches only `error_cb`, while the request times out.
- Without a connection or a known leader, `init_transactions` and a consumer's assignment each wait for a 0.5 s timer. A metadata request before each cut a new worker's first part from 1.2 s to 0.3 s.
- `produce` costs 1.5 µs of CPU per message. `produce_batch` costs 1.8 µs, and has no headers.

## Avro and Protobuf

Confluent's `AvroDeserializer` took 20 µs for a record of five integers, and fastavro alone 5 µs. The formats therefore use Confluent's client only for schemas. That also separates a registry's failure,
which must stop the job, from a bad value, which must not. `MessageToDict` turns 64-bit integers into text and bytes into base64, so Protobuf has its own conversion.

The tests first had a stand-in for the registry. Maven Central has no build of Confluent's and conda-forge none of Karapace, but Apicurio Registry 2.3.1 is on Maven Central and starts in 3 s. Every format test passed against it.
Reading Confluent's source (`KafkaSchemaRegistry.get`) and its Python serializer found two faults that neither server would show:

- A replica looks an ID up in its own copy, without asking the leader, so it answers 40403 for a schema that was registered a moment ago. A valid message became a dead letter. The source now asks for 2 s.
  Waiting for every unknown ID would let corrupt messages stop a job, so one wait in vain is followed by 20 s without one. Unknown IDs are not cached, which would prolong a replica's wrong answer.
- A value whose whole schema is `bytes` has no length prefix. It was decoded wrongly.

## Results

The relay example on a backlog of 500,000 messages, alternating with Quix Streams 3.28.2 with exactly-once, a commit interval of 1 s and otherwise its defaults, on one broker and an idle 32-core machine. Both outputs were checked.

| Run | Events per CPU second | Quix Streams | Ratio | The broker's CPU seconds, for each |
| --- | --- | --- | --- | --- |
| 1 | 37,994 | 14,979 | 2.5 | 6.3; 19.2 |
| 2 | 56,433 | 16,361 | 3.4 | 3.1; 16.2 |
| 3 | 45,788 | 13,437 | 3.4 | 4.0; 22.1 |

The sink takes about an eighth of the worker's main thread, and the source a sixth.
