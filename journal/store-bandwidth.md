# Compaction and prefetch on a store with limited bandwidth

## Problem

The 3,000-worker job fell 7.7 s behind while its workers compacted after a rescale, and 15 s behind while a scale-down
prefetched from the store (`wide-rescale.md`). Its one MinIO server moves 340 MB/s, and plain deltas need 70 MB/s. Every
limit was per worker: 3,000 budgets of 4 MiB are 12 GB per checkpoint.

## Reproduction

A proxy limits a local MinIO to 4.5 times the job's delta rate. `rescale-runs.md` has the commands.

- *Small workers:* 53 MB of state, 18 and 12 subtasks, 6 MB/s. A prefetch of 18 MB filled the link for 12 s, because each
  new owner read whole segments for a few key groups.
- *Large workers:* 1 GB, 6 and 12 subtasks, 45 MB/s. Each rescale moves about 0.8 GB.

The largest freshness of each run, measured on 4 cores that other work overloaded (load average 30 to 75):

| Design | Small workers | Large workers |
| --- | --- | --- |
| Before (`6c25f77`) | 11.4, 9.6, 11.7, 11.4 s | 9.4, 10.2, 12.1, 7.8 s |
| Paced compaction alone | 13.0 s | 8.0 s |
| The prefetch changes alone | 6.7 s | 4.7 s |
| Both, before the last tuning of compaction | 2.9, 3.2, 4.0 s | 3.2, 13.4, 3.3, 3.3 s |
| Both (`2ec2054`) | 3.6, 3.8, 4.3 s | 6.7, 3.1, 3.7, 7.5 s |

In the three runs of both changes that passed 5 s, the link was full for 1 to 4 s, against 51 to 68 s before the changes.
A trace of another run showed workers at their capacity for lack of CPU time. Repeated when those cores were 60 to
90% busy, `2ec2054` gave 3.1, 3.2 and 2.8 s for small workers and 3.9, 3.7 and 3.5 s for large ones, against 12.5 and 9.4 s
before.

## Prefetch

**A job-wide number of concurrent reads.** A saturated store serves its connections about equally. With *N* nodes that
upload, *K* reads, and checkpoints that need a fraction *p* of the bandwidth, an upload takes about *p* / (1 − *p*) × *K* /
*N* checkpoint intervals (calculated). The bandwidth cancels out, so nothing has to measure it. *K* = *N* / 2 gives a third
of an interval at *p* = 0.4. A worker's share is usually a fraction of one read, so it pauses in proportion to each
read's duration.

**Peer copies by cost instead of by count.** The old rule used them above 500 segments and up to 32 MiB per worker. The
new one compares a round's reads with the bytes that it needs, which is its read amplification. Parts of 4 MiB raise the
limit to 256 MiB. The small workers' prefetch then took 0.6 s instead of 12 s.

| Not built | Reason |
| --- | --- |
| A rate that the coordinator lowers when commits are late | An overloaded job commits late too, and needs its scale-up sooner |
| Peer copies of any size | They use the old owners' compute threads. In the trace above, epochs took twice as long during a copy |
| Acknowledgements for parts | They need a connection in the other direction for each pair. The 256 MiB limit bounds memory instead |

Two mistakes were found by reading:

- The first draft marked only the last part. A connection that broke and was reopened would then have lost a middle part
  unnoticed. The last part now carries the count.
- An operator with a tiny share waited up to 10 s before its first read. Shares now have a minimum.

## Compaction

Moving compaction off the commit path was not built. It needs manifests that name segments of earlier epochs, and its
bytes would still fill the link.

A rewrite now needs credit, which accrues with the store's own deltas. Each store starts once it has a random fraction of
the cost, and owes the rest. The job's total is then even from the first checkpoint on, which replaces the jittered
limits and the delays of `restore-requests.md`.

Counted by `python -m benchmarks.state.count_uploads`, one run each. Each cell has the mean upload as a multiple of the
plain deltas, that of the largest checkpoint, and the segments per worker.

| Design | 0.15 events per key, steady | Rescaling | 0.03, steady | Rescaling |
| --- | --- | --- | --- | --- |
| Before | 2.10, 2.8, 5 | 2.14, 5.9, 10 | 2.70, 5.9, 7 | 3.46, 15.6, 16 |
| Credit of 0.35 deltas, merges of 12 | 1.40, 2.7, 10 | 1.44, 3.0, 19 | 2.14, 6.2, 11 | 2.18, 7.0, 38 |
| Credit of 0.5 | 1.51, 2.4, 8 | 1.53, 2.8, 15 | 2.15, 4.5, 11 | 2.27, 6.6, 30 |
| The same, up to 2 times faster with many segments | 1.50, 2.5, 8 | 1.51, 2.8, 15 | 2.18, 5.4, 10 | 2.23, 4.3, 34 |
| Up to 3 times faster, merges of 10 | 1.51, 3.1, 8 | 1.59, 3.0, 13 | 2.20, 4.6, 9 | 2.42, 5.7, 21 |
| The same, with rewrites during rescales (chosen) | 1.52, 2.7, 8 | 1.57, 2.8, 13 | 2.21, 4.9, 9 | 2.46, 6.5, 19 |

Much of the old steady amplification came from the limit of 2.4 rows per key. A base and a full cumulative delta are
already 2, so all rows were rewritten after deltas of 0.4. The price of the credit is a restore that reads 2.8 rows per key
instead of 2.4, and more segments. At 0.03, most of what remains is merges, which bound the number of requests.

**The first version saved too much.** On 400 workers after 12 quick scale-ups, restoring 42 MB read 0.8 to 1.4 GB
(measured). Received key groups were rewritten only between rescales, and slowly. With `--rescale-gap 3`, workers had 27
and 45 segments for the two rates, against 19 and 35 before. Rewriting during rescales gives 20 and 31. A worker that
needs up to three key groups of a segment also reads less of the rest now; that was not measured alone.
