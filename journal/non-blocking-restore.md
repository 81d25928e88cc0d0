# A restore that does not block

## Problem

After a lost machine, each survivor loaded the rows of its share and then downloaded the values at full speed. A record
whose value was still in the store blocked the compute thread for a round trip. With 13 GB on each machine, freshness
peaked at 36 s and the job never returned to its target (measured; `large-state.md`).

## Limits

The costs are measured on one-core virtual machines whose network runs on that core. The last column is calculated for one
of 15 survivors of a machine with 3 million keys of 200 bytes.

| Term | Cost | Limit |
| --- | --- | --- |
| Detection | 0.9 s | 0.9 s |
| Replay | One checkpoint interval | 1 s |
| A request | 1.5 to 2 ms of CPU time, two for each segment | 0.1 s for 30 segments; 1.2 s for 340 |
| A megabyte | 9 ms of CPU time | 0.5 s |
| Inserting rows | 0.4 to 0.7 µs each, on a larger machine | 0.1 s |
| Catching up | The backlog divided by the spare time | See `many-keys.md` |

## Changes

- **Lookahead.** When an epoch's input is complete, its values are requested together, and the worker runs other tasks
  until they arrive.
- **Pacing.** The bulk download uses the core's idle time, and at least 4 MB/s. It is not paced while single reads would
  cost more in 20 s than the rest of the download.
- **Rows.** A load reserves its rows in the table at once. An export scans a compact array of key groups instead of the rows.

`python -m benchmarks.state.measure_restore_lag` runs one survivor at a utilization of 0.84 against a store with 30 ms of
latency and 5,500 reads/s for each prefix. The largest added lag in seconds, measured on four one-core machines for each row:

| Setting | 9,000 keys of 7 kB | 70,000 keys of 7 kB | 200,000 keys of 200 bytes |
| --- | --- | --- | --- |
| Neither | 0.9 to 1.1 | 3.2 to 4.9 | 0.7 to 1.0 |
| Pacing | 0.9 to 1.0 | 3.5 to 4.4 | 0.7 to 1.0 |
| Lookahead | 0.6 to 0.7 | 1.1 to 2.4 | 0.6 to 0.8 |
| Both | 0.6 to 0.8 | 1.1 to 2.4 | 0.6 to 0.8 |

Pacing gains nothing at these sizes. Its first form, without the exception for costly single reads, was harmful: 5.8 s
with lookahead and 9 s without, in the middle column. A single read costs as much CPU time as 200 kB of the bulk download,
so delaying a small download costs more than it saves. Pacing stays for shares that take far longer than the target to
download; it was not measured alone there.

## Transfers in a rescale

`python -m benchmarks.state.measure_transfers`, in CPU seconds before and after, measured on a busy 8-core machine:

| State | Export, compute thread | Load, compute thread | Both, all threads |
| --- | --- | --- | --- |
| 134 MB of 750,000 keys | 0.54, 0.28 | 0.29, 0.37 | 1.1, 0.65 |
| 384 MB of 3 million keys | 5.5, 1.3 | 1.5, 1.8 | 8.4, 3.1 |

The load is no cheaper for the compute thread. Loading the rows of all 3 million keys takes 1.3 s instead of 3.1 s, and
a survivor's share 0.14 s instead of 0.24 s.

## What misled us

The benchmark's store was one distributed MinIO deployment. For small ranges its servers exchanged about 50 times the
requested bytes, and the first checkpoint after a loss took 25 s. `benchmarks.multi_host` now divides the objects among
independent servers. With that and the changes above it took 2.4 s. We did not run the old code on the new store, so
comparisons of runs on many machines include both effects.

## Left open

- Timers and windows that fire during a restore still read their values synchronously.
- A survivor makes two requests for every segment of the lost worker. With 340 deltas and a store of 8 cores, the rows took
  13.7 s (measured).
- A saturated worker still serves copies to its peers, at about 38 ms of its core for each megabyte (measured).
