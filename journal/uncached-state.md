# The first rescale of uncached state

## Problem

With 30 GB evicted from the page cache, the first rescale paused for up to 12 s, and later ones for about 1 s
(`live-rescale.md`). `experiments/trace_disk_waits.py` samples the kernel's wait channels and the disk's counters.

## Cause

It is not the rescale. The initial load leaves 4 to 8 GB of dirty value files, and their writeback coincides with the
first rescale, 5 s later. For 8 to 10 s the disk then writes 400 to 500 MB/s and serves 3 to 1,900 reads a second instead of
17,000. Workers wait in `folio_wait_bit_common`, and other threads in `rq_qos_wait` and `__sync_dirty_buffer`.

Measured on 32 cores with one disk, in two sets of three alternating runs:

| Version | Pause of the first rescale | Worst freshness |
| --- | --- | --- |
| b37c352 | 0.21, 0.79, 0.17 s | 3.1, 6.8, 5.2 s |
| 4d0ad40: all values read through mappings | 0.18, 0.14, 0.45 s | 16.8, 15.6, 14.3 s |
| b37c352, second set | 0.80, 0.43, 4.3 s | 8.5, 10.1, 16.5 s |
| 681930a: full files are synced in the background; columns over 1 GiB are not mapped | 0.50, 1.6, 0.11 s | 5.6, 7.4, 1.9 s |

The 12 s pause itself did not recur. With the sync, under 1 GB was dirty when records began. An earlier sync
(`live-rescale.md`) had shown no gain; it was not traced, and the first set shows how much the same code varies.

## Wrong guesses

- Mapping all values looked like a gain, but eviction skips mapped pages, so those runs were hardly uncached. Their lag was
  not traced; a faster load that leaves more dirty pages would explain it.
- A page fault read about 150 KB for one value, because the disk's read-ahead is 8 MiB. Files and mappings are now marked random.

## What remains

The run with 7.4 s had a host that withheld its CPUs for 72 s, and a disk that gave 11,000 reads a second while the new
node downloaded through it. Nodes with their own disks do not share that queue: `scenarios/large-state.toml`.

For 2 TB on 750 machines, a machine holds 2.7 GB, which fits in its page cache. Beyond memory the limits (calculated) are
one disk read per record whose key is not cached, and state bytes over download bandwidth after a loss: 13 GB at 150 MB/s
is 87 s, during which a worker fetches at most 64 values per 30 ms.

## Rows that are not in memory

Values were already requested together, but rows and index slots were read through page faults, one after the other, with read-ahead. Their mappings are now marked random. For 10 s after a gather
has read from the disk, each gather first requests all of its pages; a scan always requests its next chunk.

Measured once on a busy machine, with 5 million keys of 100 bytes, and all files evicted before each batch of 500 records, in µs per record:

| | Cached | Values evicted | Rows too |
| --- | --- | --- | --- |
| 90de64f5 | 15 | 22 | 311 |
| The same with `MADV_RANDOM` alone | | | 241 |
| With requests | 11 | 19 | 46 to 68 |

With 10 million keys, an earlier measurement of 90de64f5 had 1,300 to 1,600 µs.
