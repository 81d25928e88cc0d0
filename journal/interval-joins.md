# Interval joins

## Problem

Nine Nexmark queries and the attribution of clicks needed a tagged union, two lists in one value and a timer. A hot key decoded all of its records in each epoch.

## Contract

| Question | Choice | Why |
| --- | --- | --- |
| A record behind the watermark | A dead letter | Flink matches it against what is left. That result depends on when state was removed, and a left join could emit both a pair and its absence |
| The time of a pair | The later of its two | It does not depend on which record arrived first, and is never late below |
| How the join knows a record's side | A least significant level of its order | A tagging map on each input would be two more operators, and a copy of each record |

With that contract, expiry never changes a result. It can therefore be late, and follow an epoch's records.

## Cost

One process with the real operators and store: 300,000 impressions and clicks of 15,000 viewers, which give 132,000 pairs. CPU seconds on a busy machine, where equal runs differ by 10%.

| Change | Seconds |
| --- | --- |
| A function and a timer on a `MapState`'s tree, with one timer for half an interval of records | 15.2 |
| Searching and trimming a tree without pages by `split` and `bisect` | 10.5 to 11.6 |
| The same, with trimming on access instead of most timers (reverted) | 10.2 to 10.5 |
| A loop of its own: no contexts, no timers between records, one trim per key and epoch (chosen) | 7.0 |

Trimming on access gained little by itself, because the cost was in the general path around each call, not in the timers. The first own loop set only a key's last expiry, so one record far ahead kept all earlier ones. A test of the state's size found that.

A vectorized join over packed arrays was not built: it rewrites a key's whole state in each epoch, so hot keys would still need the tree.

## Measuring beside Flink

A first comparison, on 300,000 events, ran four JVMs at the same time as streamscale on 32 cores. The second row above reached 17,000 to 19,000 events per CPU second there, against 12,000 to 13,000 for
Flink on RocksDB and 30,000 on its heap. That miss led to the last row.

That script also lost the CPU time of a worker that had exited and was not yet reaped, and once reported 238,000. It now waits for that, keeps the node, and lets the engines take turns. Two runs between those
corrections, which also counted the node's start, gave ratios of 2.0 and 2.2 for the sliding window, and 2.5 and 3.3 for the join. `docs/results.md` has the current figures. They were not repeated on an idle machine.

## A key that exceeds memory

A trial on real processes stored 400 MB under one key, on slots of 300 MB, and then sent a record that matched all of it. The output was right, but the worker reached 481 MB: all pairs were
collected before the first `result`. Beyond 8 MB of pairs, `result` now runs at once, and only its value is kept. The same trial, through a rescale, a crash and a rollback of the state, then took 153 MB.
