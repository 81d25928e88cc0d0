# Store requests of a restore

## Problem

A 3,000-subtask job took 34 s to recover from a lost node, after 12 back-to-back rescales (`many-machines.md`). Its
state was only 1 GB, so bandwidth was not the limit.

The roofline, calculated for one MinIO server at an assumed 3,000 requests/s: a lost node's 86 workers need at least
one request each, or 0.03 s. With 15 segments each at one request per segment it is 0.4 s, and for all 2,500 stateful
workers 12.5 s.

## Cause

We had blamed the suspension of compaction during rescales. That guess was mostly wrong. A worker that received key
groups by handover recorded the chunk as their only segment. The previous owner's deltas were then invisible to every
limit, and no merge superseded them, so each rescale added a chain. Key groups that were prefetched from the store did
not have this fault.

## Options

Counted by `python -m benchmarks.state.count_requests`, with real state stores in one process. Each row is the mean for
one worker's restore over 9 rescales.

| Design | State moved by | Segments | Requests | Uploaded |
| --- | --- | --- | --- | --- |
| Before (336e1e5) | handover | 99 | 205 | 30 MB |
| Before | prefetch | 17 | 43 | 36 MB |
| All four changes below (chosen) | handover | 8 | 15 | 45 MB |
| All four | prefetch | 9 | 14 | 51 MB |
| Without: the receiver rewrites the changes that it was sent as one delta | handover | 41 | 50 | 40 MB |
| Without: one request for a segment up to 256 KiB, and for a header with its rows | handover | 8 | 21 | 45 MB |
| Without: new bases once many small ones were inherited | handover | 10 | 20 | 38 MB |
| Without: deltas are merged during a rescale | handover | 8 | 15 | 40 MB |

The price is about half as many uploaded bytes again, in a run that rescales three quarters of the time. Merging during
a rescale gains nothing once the rescale has ended. It stays because a later prefetch round, or a recovery during the
rescale, then reads a logarithmic number of segments instead of one per checkpoint: fewer than 15 instead of 60 in
`test_deltas_are_merged_during_a_prefetch`. New bases still wait, since a new owner would have to load them again.

All workers of a wide job then compacted in the same checkpoint: on 3,011 workers, uploads rose from 80 to 280 MB/s about
every seventh checkpoint, which committed 1.5 s late (measured). Each store now varies its limits at random, and delays
the rewrite after a handover by up to 7 checkpoints. This run leaves only 5 between rescales, so its mean rose to 11
segments and 20 requests by handover, and to 10 and 18 by prefetch. Wide operators wait up to four times as long: after
a rollback, 1.2 GB of new bases within 7 checkpoints still delayed a commit by 3.4 s (measured).

The delay also runs only outside rescales. Otherwise all 2.7 GB were rewritten at the end of a scale-down, with a commit
gap of 9 s (measured). With that, one run gave 12 segments and 19 requests by handover, and 8 and 14 by prefetch.

Staggered compaction made the coordinator visit every live segment at every checkpoint. The catalog now applies the
supersede rule once to all segments with the same two epochs: 0.055 s instead of 0.115 s of CPU per checkpoint for
2,500 workers and 36,000 segments (measured on the catalog alone).

Not built:

- New bases after every handover. They rewrite the values too, and all receivers would upload at the same checkpoint.
- A cache of bundles in the agent. It would help only nodes with dozens of workers, which read the same bundles.

Short chains do not make a wide prefetch converge by themselves. With 4,000 pairs of old and new owners, even one
request per pair and checkpoint exceeds that server's rate. Such rounds therefore copy from the old owners
(`rescale-runs.md`).

`store-bandwidth.md` describes the pacing that later replaced the varied limits and the delays.
