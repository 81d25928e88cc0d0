# Uploading only what a per-record function changes

## Problem

`process` and `window` wrote back every value that they had read. Reading a 7 KB value uploaded 9.4 KB, compaction
included. One key's list of 1 MB uploaded 15 MB for 11 KB of appends. The limit is the changed bytes plus a row of about 30.

## Options

Only the last was built. The others' figures are calculated, for a value of V bytes that gains d bytes in each checkpoint.

| Design | Upload per change | d = 45, V = 7 KB | d = 900, V = 1 MB | Other cost |
| --- | --- | --- | --- | --- |
| A column for each field | The field | 7 KB for a list | 1 MB | A new row layout for each change of the type |
| One cumulative patch beside the value | √(2Vd) | 790 B | 42 KB | 24 bytes in every row, and a migration |
| A chain of one patch per checkpoint | About 3d | 135 B | 2.7 KB | A read applies up to 80 or 550 patches |
| Patches that merge by size (chosen) | About d log(V / d) | | | A read applies up to 5 or 10 |

A patch is an ordinary row, whose identity derives from its key's. So the row layout is unchanged, a stored value is
already a value without patches, and small values pay nothing. Checkpoints, rollbacks, compaction and handovers needed no
change; deletion and the requests of a restore follow the patches. Segments have version 3 only so that an earlier
release refuses them: it would ignore the patches. Each patch has the checksum of its result.

The comparison works on the encoded bytes, so it needs no knowledge of the type. A compression library with the old
value as its dictionary was not tried, because two of its outputs cannot be merged without both old versions.

## Results

`python -m benchmarks.state.measure_record_state`, on a busy 8-core machine. Bytes include compaction. Times are the
compute thread's, and vary by a third between runs.

| Change to a value of 7 to 12 KB | Bytes before | Bytes after | µs before | µs after |
| --- | --- | --- | --- | --- |
| None (the comparison alone gains this) | 9,400 | 0 | 28 to 35 | 21 to 29 |
| A counter | 8,800 to 9,400 | 49 | 38 to 43 | 47 to 62 |
| One of 50 dictionary entries | 9,800 | 152 | 47 to 54 | 74 to 117 |
| Append 45 bytes to a list, and remove its oldest element | 10,600 to 11,400 | 386 | 55 to 72 | 107 to 122 |

A change therefore costs the compute thread 15 to 60 µs more. It saves other threads the upload of 9 KB, which is 27 to
90 µs at 3 to 10 ms per MB. Below 1 KiB the upload is cheaper, so such values are written whole. The list of 1 MB now
writes 0.1 MB in all, with the job's output and log.

## What failed

- **Sets.** Decoding a set and encoding it again permutes colliding elements, and the order can cycle for ever. With some
  hash seeds an unchanged value was uploaded in each checkpoint, and adding one of 150 elements took 590 bytes. Declared sets
  are now encoded in sorted order: 128 bytes. msgspec's own sorted order was no option, since it sorts dictionaries too.
  For other sets, a value that encodes like its freshly decoded old version counts as unchanged.
- That last check first ran for every value, and took 6 µs for 7 KB. It now starts with the first value that needs it.

## Left

A lookup of an absent key uploads a tombstone. Batch operators write `bytes` columns whole, since they choose what to write.
