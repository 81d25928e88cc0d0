# The per-record path: slices, unread fields, omitted copies and field expressions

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

## Field expressions

After those changes, twice 90de64f5 was met for dataclasses, and missed for an `int` and a `Struct`, at about 1.5 and 1.7 times. A sampler on CPU time, which a busy machine does not distort, showed one item
that was still large: the protection around the first filter and map. Their clock readings and copies, and the check that replaces the exchange's copy, took 0.8 of the worker's 6.2 µs, and the two functions 0.3.

That protection is for functions that hang, keep their results or share them. The bytecode can exclude all three: a *field expression* has no store, loop, global or call, except a few methods of strings and `get`, and a map
reads each field once. On freshly decoded JSON it runs in one comprehension per slice, and its results are known to be exclusive. If it raises, the slice runs again on the ordinary path, which is safe because nothing has
changed. `*` and `%` are excluded: the first can repeat a list, and with both a record could choose the size of the result.

Each change was switched every two epochs in one process, on a machine with a load of 30 to 100 on 32 cores. Median µs per event:

| Change | `int`: without, with | `Struct`: without, with |
| --- | --- | --- |
| Field expressions | 6.63, 5.84 | 10.2, 9.6 |
| Of that, the omitted check at a local exchange | 6.12, 5.84 | 9.64, 9.59 |
| A keyed function's new, flat dictionary is checked in the loop, and not copied. 170 and 115 epochs of each kind | 6.70, 6.58 | 11.2, 10.2 |
| The same in an earlier run of 45 and 24 epochs | 5.94, 5.84 | 9.5, 9.6 |
| `removeprefix` for a value's schema prefix, in a microbenchmark | | 0.07 less per key |

A map that calls anything else, such as the constructor in the dataclass job, keeps the ordinary path, and so does every operator after it.

| Tried | Result |
| --- | --- |
| Slices of 192, 768 and 1,536 KB instead of 384 | 7.25, 7.47 and 7.71 against 7.23 µs |
| Epochs of 4,000, 8,000, 16,000 and 32,000 records | 5.7, 5.5, 5.3 and 5.3 µs |
| Lengths of values from the rows, in place of four passes over the values | 0.02 µs for each pass and key. Removed |
| Keeping decoded values between epochs | Not built. By the profile, it could save 0.8 of 6.6 µs for a dictionary with few keys, and about 0.9 of 7.5 for a `Struct` if all keys fitted. Each kept value would need a proof that no function refers to it, and a dead letter needs the old bytes |

## The floor

µs per event, by the sampler, scaled to a core on which the `int` job's functions and its decoding take 1.7 µs without any I/O:

| Part | `int` | `Struct` | Dictionary, 1,000 keys |
| --- | --- | --- | --- |
| Reading lines, their offsets and the input's checksum | 0.4 | 0.5 | 0.5 |
| msgspec's decoder, and the depth limit | 0.9 | 1.1 | 0.8 |
| The job's functions and the loops around them | 1.3 | 2.1 | 1.8 |
| Keys, hashes and rows | 0.3 | 0.5 | 0.4 |
| Reading, verifying and decoding values | 0.2 | 0.7 | 0.7 |
| Checking, encoding and writing values | 0.3 | 0.9 | 1.1 |
| Freeing records and values | 0.3 | 0.5 | 0.5 |
| Output, checkpoints and the rest | 0.6 | 1.2 | 0.8 |
| **The worker** | **4.3** | **7.5** | **6.6** |

A cluster adds its controller, coordinator and agent, which use 0.14 of a core even when the job is idle: 1.1 to 1.2 µs per event
for an `int`, a sixth of the total. An epoch of 20 records costs 2 ms, and no line has over 3% of that.

## Result

The worker's cost fell by about 18% for an `int`, and by 10 to 15% for a `Struct`. **Twice 90de64f5 is not met reliably**, and single runs vary by more than the gap. All were on a machine with a load of 50 to 120:

| Ratio to 90de64f5 in each simultaneous pair | `int` | `Struct` |
| --- | --- | --- |
| Two cores each: the runs of `docs/results.md` | 1.76, 1.65, 1.59, 2.22 | 2.01, 2.22, 1.96, 1.13 |
| One core each, shared with other work | 1.67, 1.96, 2.07, 1.96, 2.07 | 1.73, 1.82, 2.37, 2.20, 1.86 |
| Two cores each, but a mistake in the script put a second benchmark on those of 90de64f5 | 1.96, 2.24, 1.49, 1.70 | 1.80, 2.07, 2.06, 2.11 |

What stands in the way is the table above: decoding and the job's own functions are half of the worker, no other part exceeds 1.2 µs, and the control plane adds a sixth.

**Bytewax stays ahead for a dictionary with 1,000 keys**, at 92 against 68. That backlog is half a second of work, but its output is committed after 1.7 s, in which the control plane uses 2.8 µs per event.
Bytewax needs 8 to 11 µs in all, and keeps objects between snapshots. With 400,000 events the two are level: of nine simultaneous pairs, `streamscale` was ahead in four.
