# Packed segments, background compaction and the store's CPU

## Bytes

`deep-slow-node` wrote 707 bytes per source event. Calculated: an event changes 7.7 distinct rows per checkpoint, at 64
bytes each (490), plus 48 of output, 90 of initial load, and compaction. Only a row's 8-byte digest is incompressible, so
the limit is about 7.7 × 11 + 48 + 80 = 210.

| Option | Bytes per row (calculated) |
| --- | --- |
| Before | 64 |
| No reference for an unchanged value | 40 |
| Also without the bytes that are equal in all rows | 19 |
| Also the integer key instead of its hash, which is a bijection (chosen) | 14 |
| zstd for each key group (not built: a dependency, and it cannot shorten a hash) | about 18 |

Rows with new values form a second class, or one new key would add 14 bytes to every row. Since rows became cheap, a
restore may read 4 per key instead of 2.4, and a merge is skipped if a cumulative delta is near. Measured together, in one
run on 32 cores: 218 bytes per event. `count_uploads` gives 17.7 bytes per changed key, against 97 (1.52 × 64) before, at
the price of 11 segments per worker instead of 8. String keys keep their 16 bytes of identity.

## Compaction off the commit path

A compaction of more than 512 KiB is uploaded in the background, and listed by a later checkpoint. Two rules had to change.
A segment now supersedes only ranges of epochs inside its own, so the deltas written meanwhile survive. The bundle
names a future epoch as its owner, and is never listed after it, so garbage collection still needs no clock.

A soak run (100 MB, each value rewritten, a rescale every 17 s, a kill every 41 s) found that rewrites of moved key
groups took all the credit once peer copies became common: the live segments' rows rose steadily to 709,000 at 120 s.
With priority for new bases they stay between 320,000 and 440,000 from 60 to 200 s (measured, one run each).

## Restore reads

Each batch fetched its values from the store, and S3's range merging turned that into most of the segment, again and
again. Now a batch waits for the 2 MiB parts that the download needs anyway, and fetches single values only until they
have cost as much as their part. `measure_recovery`, 156 MB, three alternating runs on a busy 8-core machine:

| | Read | Requests | Time |
| --- | --- | --- | --- |
| b37c352 | 450, 566, 537 MB | 202, 212, 207 | 2.1, 2.4, 1.8 s |
| After | 158, 155, 155 MB | 144, 104, 104 | 2.0, 2.1, 1.7 s |

The time hardly changes there, because that store has no bandwidth limit and four survivors share one interpreter.

The first hedging budget counted requests. Each new process could then repeat two 16 MiB uploads, which on a saturated
link can double a wide job's first checkpoint (found by reading). The budget now counts bytes too.

## CPU

M key updates per CPU second, medians of three alternating runs of `measure_store.py updates` on 32 cores (measured):

| Case | b37c352 | After | Main cause |
| --- | --- | --- | --- |
| Counters | 3.9 | 7.6 | A batch's rows are gathered and scattered once, not about 10 times |
| Counters in a mapped file | 3.9 | 5.1 | The same, minus the new checksums |
| Reading 64 bytes | 0.69 | 2.6 | One gather from a mapping instead of a system call per value |
| Rewriting 3 bytes | 0.48 | 2.4 | Values of up to 13 bytes are in the row |
| Rewriting 1 KB | 0.09 | 0.24 | Mapped reads, and less reclaiming while the disk is half free |

On the busy machine the 64-byte case went from 1,930 to 1,240 ns by avoiding sorted reads and NumPy's indexing of
structured arrays, which copies field by field, and to 1,130 ns with the single gather (that run also used the workers'
allocator settings, and the load varied). Before that gather, packing and
checksums had made counters slower: 2.2 against 2.4, and 1.0 against 2.0 in a mapped file. Half of what remains is creating
and hashing one `bytes` object per value.

Row checksums are a weighted sum of words in a second file. A checksum per page would read 4 KiB for each row, and a
parity bit in index slots would miss a zeroed page.
