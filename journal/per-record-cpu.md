# CPU per JSON record: a second attempt

The target is twice Bytewax, and `engine-cpu.md` reached 1.6 to 1.7 times. **It is still missed**, at 1.8 to 2.0.
Everything here was measured on a busy 8-core machine.

## Where the time goes

| Part of the worker's profile | Share |
| --- | --- |
| Decoding JSON | 17% |
| The rest of the source: lines, offsets, keys, the depth limit | 15% |
| Freeing each operator's input | 10% |
| Filter and map, with the user's functions | 11% |
| Pickling and unpickling at the shuffle | 10% |
| The keyed operator: calls, copies of emitted records, state | 22% |
| Checking and encoding output | 10% |

Decoding, filtering and mapping alone took 1.8 µs per record in blocks of 500, 2.7 µs in blocks of 16,000 and 3.3 µs in
blocks of 64,000. The whole cluster took 14 µs under the profiler.

## Changes

CPU times varied by 10%, so each change was counted with `valgrind --tool=cachegrind`: one worker in one process, four epochs of
8,000 records. Each row includes those above it. A repeated count differed by 0.6%.

| Change | Instructions per record | Gain of this change |
| --- | --- | --- |
| Before | 47,400 | |
| Output types are checked 1,024 values at a time, without a list of types | 46,800 | 1.3% |
| `copy_value` checks a dictionary with a plain loop | 45,900 | 2.0% |
| Map and filter inline the progress check, and filter selects by a mask | 44,000 | 4.1% |

On the whole cluster, alternating, with 1.5 million events and right output, in thousand events per CPU second:

| | Runs | Against Bytewax |
| --- | --- | --- |
| Bytewax, without recovery | 29.7, 30.2, 31.7 | |
| Before | 49.6, 49.1, 58.2 | 1.67, 1.63, 1.84 |
| With the three changes (`05bef91`) | 53.2, 56.3, 63.2 | 1.79, 1.87, 1.99 |

## What failed

| Tried | Result |
| --- | --- |
| Copying flat dictionaries within one worker, as in `experiments/flat_record_copy.patch` | 6% fewer instructions, but more time in all four paired runs: 16.5, 17.7, 17.5 and 17.5 µs against 16.0, 16.8, 15.8 and 16.7. Page faults rose by a quarter. Possibly the shared strings fragment the heap that the next epoch decodes into |
| Keeping every 128th record alive, so that CPython does not unmap its arenas | No gain. Decoding alone causes 0.3 page faults per record, but the worker has only 0.04 |
| `np.fromiter` for offsets and times | The same instruction count |

Instruction counts alone would have chosen the first of these.
