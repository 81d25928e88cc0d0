# The synthetic job and its checker

## Problem

`bench` must feed up to 100 M skewed events to a job, let any worker replay any of them after a rollback, and then
verify every output record, for one job with 8 GB of state and for 400 tiny ones. The generator runs inside the
workers, so its cost is part of what is measured.

## A source without storage

A producer writing to files would compete with the job for disk and CPU, and fail with it. Instead a record is a
function of (seed, partition, offset), and a partition's end offset a function of the wall clock. The inverse of that
function gives each event's append time, so a reader that sees only committed offsets can compute freshness.

A key must stay in one partition, so key k is in partition k mod P, and each partition grows at its share of the Zipf
weight. An exact inverse distribution needs a table of 32 MB per worker for 4 M keys. We keep exact weights for each
partition's 8 most frequent keys, and invert the integral of the density for the others.

Measured on an 8-core machine shared with other work, with the source of `day-cpu.toml`:

| Step | CPU time |
| --- | --- |
| Generating 25,600 events in one call | 113 ns per event |
| Generating 128 events in one call | 78 µs |
| Generating payloads | 2.3 GB/s |
| The sequential run of the whole job | 324 ns per event |

## Order-dependent state without a loop

Output must depend on the order of a key's records. The usual `digest = hash(digest, record)` cannot be vectorised,
and with Zipf keys one key has thousands of records in a batch. We add `hash(value + position)` to the digest, where
position counts the key's earlier records. Swapping two records changes both terms, and the digests of a batch are one
segmented cumulative sum.

A rewritten payload byte is its initial value XOR the low byte of the digest. The job stores, moves and rewrites real
payloads, while the checker computes the one byte that a record reads and stores 32 bytes per key. One trap: if
preloading and key creation gave the same payload, an engine that lost untouched preloaded state would recreate it
unnoticed. They use different seeds.

## Events that wait for a rescale

`during_rescale` can delay an event that changes which records exist. Sending its start time as a job variable fails
exactly when it is interesting: with the coordinator killed at the same instant, some workers would generate other
records than the checker. The start time is therefore a file, written in an order that needs no lock
(`synthetic/clock.py`), and rounded up to the rate grid so that earlier offsets keep their times. The price is that
such events need a local cluster.

## What we got wrong

- The output gap was measured between commits, so a job that never committed again reported a gap of 0 s. The last
  gap now lasts until the end of the drain.
- `bench` waited `node_startup_s` for the initial nodes, a minute by default, although the run starts after it.
- Peak sizing counted only live state. With 100 kB payloads rewritten by every record, a node's disk reached 156% of
  its size, because overwritten values stay until their checkpoint commits. Sizing now includes them.
- Wiping two etcd members hung the run, since a quorum cannot be restored. It is now refused.
- Sizing assumed 1 µs of engine time per keyed record. In `day-cpu.toml` on a 32-core machine the true processing
  rates showed at least 4.4 µs with 2,000-byte payloads and 2.1 µs with 200-byte ones, so `sessions` "sized for the
  peak" ran at a utilization of 0.8 instead of 0.75. Constants fitted to those two minima raise that scenario's
  static size from 18 nodes to 19, and leave that of `day.toml` at 17.

## Checking 270 million events

The check of the [full-size run](full-size-baseline.md) took 19 minutes on one core, while 79 store machines waited for it.

| Option | Assessment |
| --- | --- |
| Processes, by key | Every re-keying operator would need a shuffle between them: a second engine, which the checker must not resemble. Not built. |
| A process or thread for each branch | The trunk has every record, so it stays serial. Not built. |
| **A thread for each chunk of checkpoints** | A chunk waits at each stateful operator until the previous chunk has passed it. The order of all updates is that of one thread, and NumPy releases the GIL. |

Measured on 8 cores of an idle 32-core machine, alternating, with 24 s of the full-size job (36 million events) and without stored output:

| | Wall-clock time | CPU time |
| --- | --- | --- |
| One thread | 84, 73, 66 s | 86, 75, 68 s |
| Eight threads, and a row for each key | 17, 15, 14 s | 82, 89, 77 s |

The memory grew from 4.7 to 8.0 GB. The second change avoids copying an operator's counters whenever a chunk has new keys. Its own gain was not
measured, and the total CPU time did not fall. Reading and decoding the output parts holds the GIL in part, and was not timed at full size.

Both versions gave the same counts on the stored output of a run with 7.5 million events: none for its own scenario, and 14,743 lost and 1,820,389
wrong records for a scenario with one selectivity and one state size changed.

## One owner for each key group

The log does not name a segment's writer, and its history drops segments, so the live reader checks each entry. Two segments of one operator and epoch
may share a key group only where one worker split its rows at 16 MiB: the earlier ends with that key group, and the later starts with it.
Two owners of adjacent ranges look the same, so the exception applies only if the operator has a segment of at least 1 MiB in that epoch.
Two owners go unnoticed if only one of them changes the key group in an epoch; the comparison of the output covers that case.

## Per-record functions

Batch operators release the GIL while they spend their cost, which hides what a busy Python function does to a worker's other threads.
With `per_record`, a `wait` cost calls `usleep` through `ctypes.PyDLL`, which keeps the GIL, in pieces of 2 ms. Another thread then gets the GIL after the switch
interval, as it does from code that computes, and a slot still needs no core. A sleep for each record would be too short to be accurate.
The functions themselves take 2 to 3 µs per record (measured).
