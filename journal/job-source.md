# One job reads another

Chaining two jobs through a directory was exact, but the reader measured 0 events/s, rescaled 1→4→1→3, and closed its windows 34 s late: each file was a new partition.
Committed output is already in the checkpoint store, so `JobSource` follows the manifest log instead.

## Partitions and offsets

| Option | Outcome |
| --- | --- |
| A partition for each part index | Each subtask would load only its own parts. But keys move between the writer's workers, so a key's records would be in several partitions, out of order |
| One partition | Ordered, but cannot be scaled |
| Ranges of key hashes | Chosen. The log does not say which keys a part has, so every subtask loads every part |

The log has each part's record count, but none by key. So all partitions count all of the sink's records as offsets, and each has gaps where other partitions' records are. The engine
already converts between offsets and records, so arrivals and backlog need no part to be loaded. Retention deletes the history from which that count derives, so a partition's proof anchors
its offset at one checkpoint: the job's ID, the epoch, its cut time and a log position. The same anchor shows an expiry, a deleted job and a restored log.

Every subtask first decoded every part, so more subtasks did not raise the source's rate at all. A subtask now decodes the keys, and skips the others' records. CPU µs in each subtask for each record of the sink (measured, parts of 50,000, without the download):

| Record | Before, at any parallelism | 1 subtask | 2 | 4 | 16 |
| --- | --- | --- | --- | --- | --- |
| 3 fields, 63 bytes | 0.66 | 0.72 | 0.57 | 0.42 | 0.31 |
| 12 fields, 197 bytes | 1.79 | 1.86 | 1.27 | 0.81 | 0.44 |
| 40 fields, 647 bytes | 4.53 | 4.57 | 2.81 | 1.66 | 0.75 |

## Dividing the download

Every subtask still downloaded every part, so the store's load grew with the parallelism. A sink now stores a large part as 16 blocks by key hash, and the log has their lengths.

| Option | Outcome |
| --- | --- |
| Skip parts by the key groups of their writer | Useless for a narrow writer, and the balancer scatters key groups |
| The index in the part's header | Two round trips for each part. In the log it takes 44 to 90 bytes, and a subtask skips a part without its keys |
| Blocks for every sink | Built first, and dropped for the writer's cost in the next table: 3 to 5% of a per-record job's 10 to 17 µs, for jobs that nobody reads |
| An option of the sink | A reader would not scale by default, and its team may not own the writer |
| A marker that the reader stores | Chosen. A worker with large parts reads it every 30 s, in a thread. Output from before the first reader has no blocks |
| One `get_ranges` for a subtask's blocks | The S3 store also downloads gaps of up to 256 KiB, and a subtask's partitions are not adjacent. Each run of blocks is now a request, so a part takes at most 16 |

A block keeps its records' rows as differences, in about one byte each, so offsets, `read` and sinks see the same order as without blocks.
CPU ns for each record without and with blocks (measured, the best of 15 on busy cores):

| Records in one batch | Writing | Decoding a whole part | Bytes |
| --- | --- | --- | --- |
| 50,000 with one integer column | 5; 52 | 2; 27 | 24; 25 |
| 5,000 with 3 fields and text keys | 361; 801 | 369; 383 | 54; 55 |
| 5,000 with 12 fields and text keys | 919; 1,552 | 1,255; 1,080 | 157; 158 |
| 30 with 3 fields and text keys | 1,549; 6,678 | 323; 596 | 48; 51 |

`python -m benchmarks.with_minio python -m benchmarks.job_source --record-count 1000000` reads a backlog of 226 MB on a real cluster, alternately from a writer without and with blocks. All processes
shared two busy cores, so the rate is the record count over the CPU time of the busiest subtask. Three runs, measured; the first lacks its last case, which a change of the checkout broke.

| Subtasks | MB in all, without blocks | With blocks | MB of the largest subtask, with blocks | Events per CPU second, without | With blocks |
| --- | --- | --- | --- | --- | --- |
| 1 | 225 | 226 | 226 | 292,000 to 374,000 | 296,000 to 401,000 |
| 2 | 658 to 723 | 233 to 259 | 118 to 151 | 240,000 to 248,000 | 512,000 to 562,000 |
| 4 | 909 to 1,348 | 239 to 255 | 70 to 95 | 283,000 to 569,000 | 788,000 to 1,164,000 |
| 8 | 1,866 to 3,424 | 226 to 245 | 37 to 39 | 267,000 to 695,000 | 1,891,000 to 2,174,000 |

Without blocks, a subtask often downloaded more than the whole output. The probable cause, not traced, is shifts: a subtask drops its partly read parts when it gets a partition, and its partitions are then in different parts.
Every subtask still reads the whole manifest log of the writer's shard, and every part of under about 15 KB.

## The watermark

The log has the watermarks of operators with windows or timers and of their sources. The source takes the lowest of the nearest ones above the sink, once a checkpoint is read whole.
For a job without such operators the coordinator tracks no idle partitions, and logs no watermark. The options for those:

| Option | Outcome |
| --- | --- |
| The engine's watermark for each partition | A checkpoint of a backlog spans hours, and its parts are read one after the other, so the first part makes the second late. A partition with few keys holds windows for the idle timeout |
| The latest event time of a checkpoint | One record from a fast clock makes a whole backlog late |
| Its earliest | One device with a stopped clock holds the watermark forever |
| The median, and the latest after 10 s of silence | Chosen. It trails by half a checkpoint, and still lets the last windows close |
| Log a watermark for every sink | Exact also for lagging partitions. It needs idle timeouts in jobs that have no use for them, and commits from idle jobs. Not built |

These were decided by reasoning, not measured.

## Results

The first job numbers 500 events/s by key. Two readers, with 4 ms per record, start at one subtask and are autoscaled; one run of 220 s on five shared cores. The file reader now measures its traffic,
because a partition that is added to a running job counts as arrivals. Before that it was late for 103 s of such a run.

| Reader | Subtasks | Over 5 s | Highest freshness after 60 s | Median and highest delay from the first job's input, after 60 s | Windows closed |
| --- | --- | --- | --- | --- | --- |
| `JobSource` | 1, 5, and 3 from 20 s on | 10 s | 2.9 s | 1.5 s; 2.9 s | 21,152 |
| Files | 1, 4, 3, 2, 3, and 4 from 40 s on | 35 s | 4.0 s | 1.8 s; 3.6 s | 18,669 |

Both had all 109,986 records in order, and no late one. The first job's freshness was at most 1.8 s after 60 s. Each file is still a partition, which holds windows for the idle timeout.
