# Downloads yield to commits

Figures are measured, in one run each unless several are listed.

## Problem

On many machines, a prefetch of 27 GB from 13 MinIO hosts left a tenth of the largest job at 46,000 of 150,000 events/s for 75 s. The last upload of a
checkpoint took up to 37 s. The traces showed three things:

- The slow host sent two to three times as much as the others, although objects are spread by a hash. The excess was **hedged repeats**, which are never cancelled, and which ran outside `ReadLimiter`.
- 12 of 13 reads were fast, so each worker's limit rose to 16, and the slow reads accumulated at that host.
- The "commit after 32.7 s" of [shifts.md](shifts.md) overstates the delay. That time is the benchmark's, whose reader probes the output on the same slow host. The uploads were the real delay.

`benchmarks.busy_rescale` reproduces it: each store host and each node has a queue of limited bandwidth.

## Design

No client can tell which host has an object. But a wide job uploads to all hosts in every checkpoint, so its slowest upload measures the longest queue, and that is
what a commit waits for. Agents report it, and the coordinator sets the job's concurrent reads from it. The baseline is the same figure without downloads.
Slowing all workers for one host costs nothing: every host has a part of every worker's state, and the switch waits for the last worker.

| Not built | Reason |
| --- | --- |
| Each worker follows only its own reads | With hundreds of workers, each samples the slow host once in tens of seconds |
| Repeat a slow upload under another name, which reaches another host | It would also help without downloads. Garbage collection must first be shown to find the losing copy |
| A rate limit on the reads that a restore's records wait for | They would queue behind background reads. They remain unlimited, so the loss of 5% of the machines can still exceed S3's rate |

## Steps

15 workers load 500 MB from three hosts of 60 MB/s and one of 4 MB/s, on two shared cores. The slow host alone needs about 31 s.

| Version | Highest freshness | Note |
| --- | --- | --- |
| Before | 7.6 s | Uploads waited 3.9 s at the median. The prefetch took 46 s |
| Feedback, starting from 16 reads | **11.8 s** | At the minimum, the draining queue was taken for the baseline, so the limit rose again |
| A baseline only after 20 s at the minimum; a start at 4; no hedging budget | 4.5; 8.6 s | The limit doubled three times while only small reads of rows ran. Repeats without a budget still came after 2 s, since those reads had set the median |
| Reads count by their bytes; no repeat within 15 s; no new read while two are overdue; doubling in 1.5 s | 3.7 s | Uploads waited 0.26 s at the median, and 2.3 s at most. The prefetch took 37 s |

The changes within a row were not measured alone. With 68 to 76 subtasks of up to 650 MB on a 32-core machine, seven hosts of 150 MB/s and one of 15 MB/s:

| Prefetch from the store | Wait for uploads, median / maximum: before | After | Rescale: before | After |
| --- | --- | --- | --- | --- |
| Scale-up by a tenth | 0.86 / 2.4 s | 0.27 / 0.50 s | 30 s | 22 s |
| The same on measured speeds | 0.74 / 3.1 s | 0.06 / 0.48 s | 33 s | 24 s |
| Scale-down by a tenth, on measured speeds | 1.2 / 4.6 s | 0.13 / 0.52 s | 29 s | 19 s |

The prefetch is faster too, since the slow host no longer sends repeats. In a later run on many machines, 6 GB loaded while uploads added about 0.1 s.

The limit also applies to a restore's background download, and compactions are deferred while uploads are delayed. Neither was measured: no run showed them delaying a commit.

## The receiver's CPU time

That later run still fell 11 s behind. Its new workers ran records while they prefetched, and waited for a core 30 to 45% of the time, against 5% normally.
A download continued whenever the compute thread was idle, and one such moment released all 16 threads. `experiments/measure_contended_download.py` has two workers
at a utilization of 0.55 on two cores, with a tunnel's 10 ms per MB. The idle time allows 12.4 s.

| Pacing | Duration | Mean delay of a task |
| --- | --- | --- |
| 16 threads, idle time alone | 13.2 s | 88 ms |
| A rate that falls while the wait for a core exceeds 12% | 18 to 20 s | 8 ms |
| Parts start their CPU time apart (chosen) | 13.5 s | 41 ms |
| Twice that | 13.7 s | 26 ms |
| One thread, as in a [scale-up's loans](scale-up-loans.md) | 13.5 s | 8 ms |

Twice the spacing would slow `experiments/measure_prefetch_pacing.py`, which has no tunnel, from 18.7 to 30.7 s. Open: a worker without records downloads at full speed, also beside busy ones.
[A late job](short-rescales.md#a-prefetch-in-a-late-job) now has stricter pacing.
