# Checking state against its declared type

## Problem

In each epoch a value was decoded, encoded to check the read, encoded, decoded to check the write, and compared. The checks took 60% of the time for a list of 15 KB.

## Changes

- **Writes.** A value that has exactly its declared type at every depth needs no decoding. The check runs column by column, in chunks of 32 KB that stay in the cache. Types whose decoding runs code or constraints keep the old comparison.
- **Reads.** The read check exists because another version's value can have unknown fields. A value now carries a checksum of its writer's schema, unless its type cannot lose anything, such as `dict[str, int]`. That costs 8 bytes.
- **The keyed loop** has no engine call per record except the copy of each result, and `KeyContext` is a `Struct`.

Thousands of events per CPU second. The first two columns are one simultaneous pair on a busy machine; the others are medians of three alternating runs on an idle one.

| State | 90de64f5 | With the checks and the new record copies | 90de64f5 | With all changes | Target |
| --- | --- | --- | --- | --- | --- |
| `int` | 84 | 79 | 86 | 87 | Twice: missed |
| `Struct` | 56 | 58 | 56 | 67 | Twice: missed |
| Dataclass | 24 | 42 | 28 | 52 | Twice: missed narrowly |
| Dictionary of 1.5 KB | 13 | 21 | 14 | 25 | 1.5 times: met |
| List of 15 KB | 1.0 | 3.8 | 1.6 | 4.5 | 2.5 times: met |

An earlier set of three runs gave 1.1, 1.1, 2.1, 1.5 and 2.9 times. Its last run shared its host and was a third slower; loading the lists as collections timed out in it, which led to the insertion of runs (four times as fast).

With 1,000 keys, Bytewax stays ahead: 111 against 89 for an `int`, and 109 against 50 for the dictionary. It keeps objects between snapshots, and copies no record.

## Why small state is not twice as fast

An `int` job costs four times the plain loop, in a flat profile (one worker in one process, py-spy):

| Part | Share |
| --- | --- |
| Reading and decoding JSON | 22% |
| Freeing records | 9% |
| Pickling and unpickling at the exchange | 12% |
| Copying each function's result | 9% |
| User functions | 9% |
| Finding, reading and writing state | 12% |
| Key function, and committed output | 9% |
| Call loops and the rest | 18% |

Twice the speed needs nearly all of the exchange, the copies and the loops gone, and the first two are what isolates records from each other.

| Tried | Result |
| --- | --- |
| Epochs of 1,000, 3,000 and 10,000 records instead of 30,000 | 14 to 16.5 µs, against 11.1 and 15.6: no gain, as in `engine-cpu.md` |
| Dictionaries as columns at the exchange, in a microbenchmark | 1.02 against 1.21 µs for large batches, and slower for 20 records. It would save 45% of the bytes |
| An inline copy of flat dictionaries, in a microbenchmark | 0.43 against 0.56 µs, or 2% of the job. Not worth a second copy of that rule |

For the dictionary as a plain value, patches now take 40%. They reduce its upload from 1.5 KB to 77 bytes, so they stay.
