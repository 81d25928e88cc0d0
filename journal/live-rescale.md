# What makes a rescale and a recovery short

All figures are measured with `benchmarks/state/measure_cluster.py` on a 32-core machine with a directory as the
checkpoint store. Each row is one run.

## Each technique alone

`experiments/rescale_ablation.py VARIANT --duration-s 45 --rescale-interval-s 4` moves 3 GB between 3 and 4 subtasks 6 or
7 times.

The first comparison used the commit pause, and gave lazy restore a pause of 0. That was misleading: a restart commits
an extra checkpoint when it stops, so the pause hides a stop of up to one interval. The interruption is the duration of
the restore phase, up to its first commit, or the handover wait of a live rescale.

| Variant | Commit pause | Interruption | Bytes loaded |
| --- | --- | --- | --- |
| `restart` | 0.17 to 1.05 s | 1.17 to 2.05 s | 3.06 GB |
| `minimal-movement`: a restart whose workers keep their key groups | 0 to 1.24 s | 0.47 to 0.76 s down, 1.14 to 2.24 s up | A quarter; not recorded in this mode |
| `lazy-restore`: a restart that loads only the rows first | 0 to 0.01 s | 0.42 to 0.75 s | 3.06 GB |
| `prefetch`: live, with contiguous ranges | 0 to 0.057 s | 0 to 0.007 s | 1.56 GB |
| `live`: prefetch and minimal movement | 0 to 0.029 s | 0 to 0.009 s | 0.75 to 0.80 GB |
| `live-unpaced`: the same without `fdatasync` after each copy | 0.003 to 0.13 s | 0 to 0.013 s | 0.74 to 0.94 GB |

Prefetch removes the interruption. Minimal movement alone does not shorten a scale-up, because the new worker loads its
whole share either way; it halves the bytes. The restart is this fast only because the store was in the page cache.

## A node kill

Restore time was expected to set the pause. A trace showed otherwise: after the restore, two workers replayed the
backlog of three, in epochs of over 0.5 s each, and the next checkpoint waited behind them.

| Design | Pause after each SIGKILL at 3 GB |
| --- | --- |
| A small first epoch, and the next checkpoint within half an interval | 0.89, 0.68, 1.08 and 0.01 s |
| Prototype: the first three epochs at 1/8, 1/4 and 1/2 of their limit, and five checkpoints in a row | 0.22, 0.06, 0.08, 0.51 and 0.13 s |
| The same in `pacing.py`, without further shrinking the first epoch | 0.23, 0.09, 0.27, 0.35, 0.14 and 0.06 s |

The worst freshness fell too, from 3.3 to 2.3 s.

## State beyond the page cache

At 30 GB, with the value files and segments evicted from the page cache every 2 s:

| Design | Pause | Worst freshness |
| --- | --- | --- |
| Copies paced only by `fdatasync`; reads announced one file at a time | 0.30 to 3.5 s | 24.8 s |
| Copies sleep while records wait for the disk; reads announced across all files | 0.36 to 0.94 s | 5.9 s |
| The same without eviction | 0.025 to 0.048 s | 1.4 s |

The two changes were measured only together. The uncached pause still misses 0.25 s, while the handover wait is at most
0.034 s. In a trace of a smaller uncached run on a busy 8-core machine, value reads took about 40% of a worker's time. The
busiest node here reached 97% of its slot, so any extra disk latency delays a commit. A new worker has no records that would
slow its copies, yet on one machine it shares the disk with the others. Nodes with a disk each were not measured.
