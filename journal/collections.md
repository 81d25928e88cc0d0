# State that is stored per element

## Problem

A record cost 60 to 75 µs per KB of its key's value, because the whole value was decoded, encoded and checked in each epoch. With 5 MB of
viewers in 100 keys, a job of 1,000 events/s fell 52 s behind. Joins, sessions and several timers per key all need a sorted collection.

## Rows

| Option | Result |
| --- | --- |
| One row per element | Not built. A row takes 52 bytes and about 1 µs to move, so a shift of a million elements would pause for a second. The index is a hash table, so ranges would need a second structure |
| Pages of a B+ tree, each the value of an auxiliary row (chosen) | A row for each 2 to 3.5 KB. Checkpoints, rollbacks, shifts and compaction treat a page like any value. A change uploads its whole page |
| Patches for pages, as for large values | Not used. They take about 40% of the time for a dictionary of 1.5 KB, and add rows |

The root is in the key's own value, so a collection of up to 4 KB has no other row. One tree per key holds the elements, the expiry index and both kinds of
timers under different prefixes. The two sides of a join would be two more.

A page is never decoded. Entries are separated by a byte that they cannot contain, so a lookup is `bytes.find`, an update joins three slices, and only an
insertion needs a binary search. Decoding a page into lists was estimated at 12 µs for 100 entries, more than the whole budget of a record.

## Reads

The function decides which page it needs, so its reads cannot be batched in advance, and one read through NumPy has a large fixed cost.
`StateAccess.read_value` therefore probes the index and reads the file in plain Python. While values are remote or uncached, a batch first requests the ends of its lists and all pages of
its small maps together, and a scan requests 16 pages at a time. A random access to a large remote map still waits for one round trip. Deferring that key's calls until
a batched read has arrived would need an undo of each call, and would not help a single hot key.

## Lists

The first version was a map from index to element. An append with a removal then read and wrote two pages and the root.

| List of 345 `Struct`s; operator and store only, lowest of 12 epochs on a busy machine | µs per record | Bytes uploaded |
| --- | --- | --- |
| One value, with patches | 134 | 176 |
| A map from index to element | 76 | 3,068 |
| The last kilobyte in the key's value, removals from the start applied to the pages in runs of 64, and a one-pass check of flat instances | 27 | 606 |

## Changes in place

`context.state[key].count += 1` must not be lost, so a mutable element stays decoded until its call ends, and is then encoded again. A scan of a key that
exceeds memory cannot keep them all. Releasing the oldest would silently lose a later change, depending on sizes. Beyond 2 MB, a call therefore releases exactly the
elements to which it has no reference at any depth, by their reference counts.

Measured on real processes: one key with 1 GB in 100,000 elements was loaded, rewritten, scanned, and scanned again after its worker was killed. The worker had at most 153 MB of anonymous memory.

## Expiry and timers

An expiry is a timer that emits nothing. It thus has the in-band watermark's position among the records, and a replay equals a live run. A map's
expiry index has one entry for each element, which moves only when it is reached: moving it with each write would change two more pages. A batch function's input is
split where one of its keys expires.

Processing timers have their own column and their own function. One column for both clocks would give every timer operator a second index, and a flag on `on_timer` could not tell a job
that it must wake up. Their results get the first event time after the watermark, since any earlier one could be late below.

## What the tests found

Random operations through shifts and crashes lost pages in about 3% of the runs, and none without shifts. The cause was in the store: a worker that took back a loan and then lost the operator
never closed that undo interval, so a later rollback freed the same rows twice.

The first test of expiry passed although its watermark hardly moved: its traffic had a rare partition. It now asserts that state expires between records.

## Fewer calls per access

Most of a record's time in the `MapState` and `ListState` jobs went to dozens of small Python calls. No change below affects the stored format. They were made together, so each gain is that of its part of the profile.

| Change | Gain, by a sampler on CPU time, in the scaled µs of [the per-record path](per-record-path.md#the-floor) |
| --- | --- |
| A map keeps its latest scalar element, which `state[key] += n` uses twice | 5.2 to 4.7 in the job's function |
| `PageTree` is a `Struct`, and the addresses of pages are computed only if a batch uses one | 1.7 to 1.3 for opening the keys |
| A call's few flat elements are checked one by one, not column by column | 3.9 to 1.4 for a list of `Struct`s |
| The first and the last elements of a list have their own branches | 6.5 to 3.3 in the job's function |
| The entries of 256 inner pages are cached, and searched with `bisect` | 6 to 9 unscaled µs in `_find_position` became about 3 |
| An assigned dictionary of scalars is inserted in runs | Not measured alone. Loading 20,000 keys of 100 elements had spent 70% in single insertions |

Together, the worker went from 16.1 to 14.4 µs for the map, and from 26 to 16.5 for the list, in single runs. Processing 2 MB, 1 MB or 512 KB of values at a time instead of 8 MB, to keep them in the cache, gave 23.1, 23.7 and 25.3
against 23.5 unscaled µs, so that stays.

## The floor of a map

**Twice Flink** would be about 20 µs per event. A cluster took 26 in one run. These are rounded shares of its profile:

| Part | µs |
| --- | --- |
| What any job pays: source, keys, loops and output | 4.5 |
| The function's three accesses: searching the page, building the changed one, and about 12 calls | 4 |
| Reading, verifying and decoding each key's 1.7 KB, and creating and freeing its objects | 3 |
| Encoding, hashing and writing those bytes | 3 |
| Checkpoints, uploads and the reclaiming of files, which handle them again | 6 |
| The rest of the worker | 2 |
| Controller, coordinator and agent | 3.4 |

Half of that moves a whole page for a change of 5 bytes. Flink's job writes its whole value too, but in compiled code, from input in memory, and without output. A patch costs an estimated 10 µs in Python, more than the bytes that it saves.

**A flat cost** needs an access to a page to be as cheap as one to the root, which arrives in the batch's one vectorized read. From 10,000 elements on, each record instead probes the index (3 to 5 µs), reads and verifies a page
with its own system call (5 to 7), descends the tree (5 to 7), and searches and rewrites twice the bytes. That is a step of about 15 µs where a map leaves its root, at about 240 such elements. After it the cost is nearly flat:
39 µs for 10,000 elements, and 45 for a million. The function chooses the page, so the reads cannot be batched.

A `ListState` now has 2.1 times Flink's rate in the median, and a `MapState` 1.25 times; another four runs gave 2.1 and 1.5 times. The current figures are in `docs/results.md`.
