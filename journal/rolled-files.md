# Files of a useful size in S3

A sink gets one part for each worker and checkpoint, about every second. An archive needs files of minutes, and S3 has no rename and no append.

| Option | Outcome |
| --- | --- |
| Hold parts in memory until a file is full | They stay unpublished, and three unpublished checkpoints stop the job |
| Write small files, and merge them later | Replacing many objects by one is not atomic, so a query sees records twice |
| Build files from the committed output in the checkpoint store | Saves one write for each part. But output retention could delete what the sink has called published, and a rejected record would be found minutes later |
| Each worker rolls its own part index | Scales with the sink. But a rescale leaves indexes without a worker, and a key's records end up in files without an order |
| Stage each part as a hidden object, and let one worker merge them | Chosen |

A roll first stores a plan, under the next number and only if that is free. The plan lists its parts, and has a cursor for each term and part index. Any worker can execute it, with the same result.
A part that is repeated after its roll is below a cursor, and is deleted.

## What the seeded test found

- A listing is not atomic. It can miss a part and have a later one, and the cursor then passes the missing part. Two listings with a bound for each term still gave a wrong order across terms. The roller now lists until no new part appears.
- "A plan is complete if one of its parts is missing" failed when all of its parts were repeated, as after a crash of a job with little output: a consumed file came back. A marker now records completion.

## The end of a job

Without a last roll, cancelling a backfill would hide its last five minutes. An empty last part would have reused the publication queue, but an upgrade commits no last checkpoint, and a cancellation only sometimes.
So the coordinator sends `FlushSinks` once the ended attempt has published its output, and only to workers that have reported such a sink.

One roller is a limit: nothing slows the job down if it falls behind. On 3 million records of 100 bytes in four partitions, in a local directory, it merged 1.1 million records per CPU second for Parquet,
and 1.6 million for JSON Lines, with 170 MiB more memory. Staging took 330,000 and 520,000 records per CPU second, and scales with the sink.
