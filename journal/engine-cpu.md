# The engine's own CPU time

Both targets were missed: 6 µs per event on `deep-rate`, and twice Bytewax on per-record JSON. `per-record-cpu.md` continues the second.

## The 40-operator graph

A source event causes 6.1 keyed updates and 7.1 shuffles of about 110 bytes. An update makes about five random memory
accesses: index, row, value, write-back and checkpoint. At an assumed 30 ns each, and 100 ns per shuffle, the limit is about
1.6 µs per event, without the synthetic operators' own arithmetic.

A profile of `benchmarks/engine_cpu.py` put 21% of the time in one line of the *workload*, which read a payload byte with a Python call
per record. It was replaced, with identical results. That is no gain of the engine, so all four combinations ran at the same
time, once, on a busy 8-core machine (`scenarios/deep/deep-rate.toml --fraction 0.2 --duration-s 4`, µs per event):

| | Old workload | New workload |
| --- | --- | --- |
| `b37c352` | 22.4 | 18.9 |
| `29906f3` | 15.1 | 11.8 |

The engine alone is a third cheaper, although it now also checksums and packs its rows. That includes the state
store's changes. On the whole cluster, with 32 cores:

| Version | µs per event |
| --- | --- |
| `6c48129`, with the new workload | 8.14, with a sampling profiler attached for 10 s |
| `ced928c`: an unread column stays lazy through `take` and `with_columns`, and is gathered once per stage | 7.36 |
| The same with huge pages for the heap (`glibc.malloc.hugetlb=1`) | 8.49; not adopted |
| Alternating on another machine: `b37c352`, old workload | 12.41, 11.95, and 12 to 14 s behind |
| `a600ee8`, new workload | 9.48, 8.15, and at most 1.7 s behind |

The first three are single runs, and differ by less than the last two do.

The remaining profile is flat: reading and verifying `bytes` values 17%, checkpoints 14%, finding rows 13%, sending 10%.
The next step would be to keep small values of equal length in memory and give them to a batch function as one array. That
saves a `bytes` object and a checksum per key, but changes the API and the store's memory use.

## Per-record JSON

`python -m benchmarks.json_records.measure`, in thousand events per CPU second. All three ran at the same time on a busy
8-core machine, three times, with right output:

| | Runs | Against Bytewax |
| --- | --- | --- |
| Bytewax 0.21.1, without recovery, with `json.loads` | 25.1, 26.5, 27.9 | |
| `b37c352` | 36.2, 41.2, 40.9 | 1.4 to 1.6 |
| `29906f3` | 39.0, 45.3, 46.9 | 1.6 to 1.7 |

One pair on a quieter machine gave 92 against 62, or 1.5. These figures include the controller, the coordinator and the
agent, which took 12% in one run. Parsing by blocks, hashing string keys without a Python loop, and deferring the cycle collector
along a chain of operators (7% of a profile) were partly offset by keeping values' exact types: pickling takes 10%, and the
type checks of emitted and stored records over 10%. These changes were not timed alone.

The guess that the time goes to cache misses on a batch of 30 MB was wrong, or at least could not be exploited. In one process:

| Tried | Thousand events per CPU second, against the unchanged code |
| --- | --- |
| Epochs of 8,000 and 2,000 records instead of 40,000 | 42 and 32, against 46 |
| Filter and map inside the source, on each block of 800 lines | 66, 63, 63, against 60, 66, 70 |
| Copying flat dictionaries instead of pickling them within one worker (`experiments/flat_record_copy.patch`) | 55, against 57 |
