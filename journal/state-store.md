# The state store

## Problem

One store has to give millions of keyed updates per CPU second, hold more than memory, roll back cheaply, and serve
records before a restore has finished. Earlier measurements ruled out the embedded databases for the first of those:
0.15 to 0.3 M updates per CPU second for LMDB and 0.07 to 0.18 M for RocksDB, against 4 to 12 M for a NumPy hash table
without checkpoints. A NumPy table holds only fixed-size values, so variable-length ones went to append-only files.

## Decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| Update in place, with an undo log | An overlay per checkpoint, as first planned (not built) | A read would probe every overlay, and a commit would write each row again. The undo log is also the list of dirty rows |
| An epoch stamp on each row and each value | Merging stored segments (not built) | Delta, merged delta, base and handover become one export, and compaction downloads nothing |
| Index slots hold only row numbers | Deletion markers (not built) | Dropping a key group needs no index update |
| A local copy is valid if its segments' checksums match the manifest's | Comparing epochs | A worker that missed an attempt has a different checkpoint under the same epoch number |
| A download is the same operation as rewriting a sparse file | A separate restore path | Prefetch is a lazy restore followed by a wait, and copies only live values |

A handover needs every tombstone since the prefetched epoch. A checkpoint that started before the rescale can write a
base and purge some of them, so such a key group is handed over whole.

## Measurements on the way

All on an 8-core machine shared with other work, with `benchmarks/state/measure_store.py` unless stated.

| Change | Before | After |
| --- | --- | --- |
| Sorting the dirty rows before the export, with one size update per replacement: Zipf keys | 3.4 M updates per CPU second | 4.5 M |
| The same with uniform keys | 4.4 M | 4.2 M, no gain |
| Skipping the reference counts of unchanged values: lazy restore of 1 GB | 0.27 to 0.28 s | 0.22 to 0.33 s, within noise |
| Coalescing adjacent reads: 1 KB rewritten per key | 0.06 M | 0.08 M |
| `POSIX_FADV_WILLNEED` before 30 uncached 3 KB reads (a separate script) | 91 to 119 µs a read | 16 to 18 µs; 1 µs extra when cached |

`bytes` columns remain slow: about 4 µs an update for 8-byte values, mostly in creating and hashing one Python object per
value.

## Wrong guesses

- A limit on stored bytes was expected to bound restore time. With counters beside 3 KB values, deltas can reach 50
  times the live rows before they double the bytes, and a lazy restore pays per row. That needed a second limit, on rows.
- Local disk use was expected to stay near the live bytes. A job that rewrote 100 KB values 1,000 times a second used
  78 MB on a node with 33 MB live, because a rollback needs the overwritten values. They now count in the state size.
