# The exchange between workers

## Problem

A shuffle in Python must beat Flink's CPU cost per event, and an edge between hundreds of workers must not cost a
message per worker pair and epoch.

## Roofline

A 112-byte row (the event and its position) is copied seven times: generated, grouped by receiver, encoded, sent,
received, joined and sorted. At an assumed 5 to 10 GB/s per core that is 80 to 160 ns. The state store adds about 180 ns
per update (measured alone). That gives 3 to 4 M events per CPU second, and the final code measures 3.2 M.

## Steps

Measured with `benchmarks/keyed_count.py`, 2 workers, single runs on a busy 8-core machine:

| Step | M events per CPU second |
| --- | --- |
| First version: each chunk encoded on its own, then again inside its message | 1.52, 1.55 |
| glibc keeps freed buffers (`MALLOC_MMAP_THRESHOLD_`, `MALLOC_TRIM_THRESHOLD_`), alone | 1.58 |
| Then, together: chunks encoded once; distinct keys found by sorting packed values instead of `argsort`; at most 120,000 records per epoch and source instead of 500,000 | 2.47 |

Over half of the first version's CPU time was system time, so the guess was that page faults were the whole cause. The
allocator settings alone changed little. The last three changes were not measured apart; in the profile before them,
the extra encoding and the `argsort` had 156 and 96 samples, against 138 for all copying of columns.

## Wide edges

Measured on a 32-core machine, in M events/s:

| Version | 4 workers | 24 workers |
| --- | --- | --- |
| First version | 6.7 | 11.8 |
| After the steps above; all records take two hops from 24 workers on | 9.2 to 9.9 | 18.2 to 20.5 |
| Chunks over 32 KiB go directly, and the relay only announces them | 10.8 | 29.2, 29.9 |
| Control: six independent clusters of 4 workers at once | | 27.4 |

Two hops were chosen by worker count alone, which was wrong at high rates: they save messages but copy every byte three
more times. The 4-worker runs use no relay, so their difference in the last two versions is noise.

80% of linear from 4 to 24 workers was the goal, and 46% was reached. The control shows that the machine itself gives
42% to workloads that share nothing. Memory bandwidth, the one 32 MiB cache and virtual cores that share a physical one
are the candidates; they were not separated.

## Not built

- **Routing through the node agents** needs one connection per node pair, but puts all of a node's traffic through one
  Python process that also serves heartbeats.
- **Credits per edge** were replaced by admission at the sources: see `epoch-admission.md`.
- **One thread per worker** avoids GIL handovers, but a 200 ms user function would delay every checkpoint report and
  relayed message by as much.
