# The per-record path: slices, unread fields and omitted copies

## Problem

A JSON job with an `int` or a `Struct` per key cost 11.5 and 15 µs per event, four times its functions in a plain loop. The target was half of 90de64f5's cost: 5.8 and 8.9 µs.
[Three](engine-cpu.md) [earlier](per-record-cpu.md) [attempts](typed-checks.md) had found a flat profile of Python lines. `perf` showed what those lines had in common: after the interpreter, the
top symbols were `_PyObject_Malloc`, `listiter_next` and `free_keys_object`, which are first touches of an object. An epoch's 20,000 decoded records take 26 MB, and each step passed over all of them.

| Decoding, filtering and mapping alone, in blocks of | 200 | 800 | 3,000 | 20,000 |
| --- | --- | --- | --- | --- |
| µs per record | 1.8 | 1.9 | 2.7 | 3.3 |

## The limit

For the `int` job, from microbenchmarks with warm caches, in µs per event:

| Part | µs |
| --- | --- |
| The plain loop | 2.9 |
| Less what decoding five of eleven fields saves | -0.7 |
| Lines, offsets, the depth limit and the checksum of the input | 0.5 |
| Copies of both functions' results, and the checks at the exchange and the sink | 0.9 |
| Three readings of the clock, for progress reports, and the loops | 0.5 |
| Hashing, reading and writing state | 0.9 |
| Checkpoints and uploads | 0.3 |
| Controller, coordinator and agent: a tenth of a busy core | 0.6 |
| **Sum** | **5.9** |

So twice 90de64f5 is at the limit of this design, without any cache miss. Twice the plain loop is too.

## Changes

Equal runs differed by 30% on the shared machine. Each change was therefore switched on and off every three epochs of 24,000 records, in one process with one worker. These are the median µs per event of such a run.

| Change | `int`: without, with | `Struct`: without, with |
| --- | --- | --- |
| A source decodes only the fields that its functions read | 11.3, 8.8 | 11.8, 10.5 |
| An exchange within one worker omits its copy | 8.7, 7.8 | 11.3, 10.0 |
| A batch's keys are opened in the order of their first records, not of their hashes | 7.1, 6.8 | 10.0, 9.7 |
| Slices, with all fields. Separate runs, scaled by a calibration loop | 7.4, 6.6 | 9.7, 8.6 |
| Output is encoded in its epoch, `gc.get_referents` lists elements, and flat dictionaries are copied in one call. Together, in single runs of a cluster | 12.4, 10.2 | 17.6, 16.5 |

**Slices.** The source returns lines, and the worker decodes them after the cut, 384 KB at a time, and runs the following functions on each slice. A source with a key or a time field first
decodes only those, for 0.4 µs. Two other designs were rejected before they were built:

- Running the functions inside the source's read needs no second pass. But a merge reads ahead, so they would run on records that a handover discards, and their progress reports would poll a source in the middle of its read.
- Reading an epoch in several small ranges does not work for a merge, which most jobs have.

**Unread fields** are proven from bytecode: every use of the parameter must be a constant subscript, `get` or `in`. Anything else, including unknown bytecode, gets whole records. msgspec skips a value faster than it
builds one, but then validates neither UTF-8 nor the range of a number. The first is checked for the slice; the second is now documented. It also silently omits a field whose name is not ASCII, so such names get whole records.

**The omitted copy.** `experiments/flat_record_copy.patch` had replaced pickle by another copy, and lost. Now nothing is copied if reference counts show that only the batch refers to each mutable object, and
pickle would reproduce all types. That needs no trust in sources or key functions, and a record that fails at parallelism 2 still fails at 1. It applies only to a stage with one subtask, as most jobs have.

**Patches** took 30% for a dictionary of 1.5 KB with hot keys. Comparing costs in proportion to the changes, in every epoch, and a value is uploaded once per checkpoint. The minimum of 1 KiB now applies per record of the key.

## What failed

| Tried | Result |
| --- | --- |
| Freeing each input record in the keyed loop, so that an output reuses its memory | 6.36 against 6.42 µs, and 10.22 against 10.16. Removed |
| Epochs of 3,000 to 48,000 records | No difference from 6,000 on. Below that, the fixed 2 ms outweigh the cache |
| Slices of 64 and 768 KB | 8% slower than those of 128 to 384 KB, in single runs |
| `malloc` with huge pages instead of Python's allocator, in the first table's loop | 2.6 to 3.9 µs |
| No copy of a result to which nothing else refers, in a microbenchmark | 0.05 µs. The cost is the check of its values, 0.25 µs |
| `gc.is_tracked` in place of that check | Not built. It misses `bytearray` and NumPy arrays, and Python 3.14 tracks every dictionary |
| MessagePack instead of pickle for plain records, with their check, in a microbenchmark | 0.58 against 0.74 µs. Not worth a second encoding |

What remains is flat: decoding 15%, the keyed loop 13%, copies 8%, and no other function over 5%.

## The fixed cost of a task

A keyed batch task of the largest job's shape took 4.4 ms, in one process with 316 workers: 570 records from 12 senders to 300 receivers, on values of 7 KB, without sockets.

| Part | ms, under `cProfile` |
| --- | --- |
| Copying, verifying and freeing 3.5 MB of values, which is no fixed cost | 1.7 |
| A message for each receiver, without relays | 0.9 |
| The synthetic function | 0.4 |
| Finding rows | 0.4 |
| Checkpoints | 0.3 |
| Writing two columns | 0.2 |
| About a hundred other functions | 1.1 |

Nothing in the operators or the records is worth a change there. One buffer of rows per receiver, instead of one for each column, could save about 0.3 ms (estimated).

## Result

**Twice 90de64f5 is met for dataclasses, and missed for an `int` and a `Struct`**, at about 1.5 and 1.7 times. `docs/results.md` has the figures. An earlier set of three alternating runs, before the last
small changes, gave 1.1 to 1.8 (few keys), 1.0 to 2.5 (`int`), 1.6 to 2.5 (`Struct`) and 2.5 to 3.8 (dataclass); the host's speed changed between its runs.

Bytewax stays ahead for a dictionary with 1,000 keys. It keeps objects between snapshots, and that run has only half a second of work, of which the control plane adds a quarter.

A `MapState` of 100 entries had been compared only with Flink's figure from a slower machine. Side by side it equals Flink, instead of doubling it. About a quarter of its time copies, verifies and writes the key's whole
page of 2 KB, and the rest is flat. Halving it needs both smaller writes and fewer Python calls per access.
