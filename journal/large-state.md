# Rescaling 210 GB on small machines

## Problem

`scenarios/large-state.toml` keeps 13 GB on each of 16 machines with one core and 4 GiB. The store is MinIO on 16
machines of 2 cores. The network is tunnelled through the machines' own cores, and their speeds differ by up to a factor
of 2. Each record reads a value of 10 kB and updates two counters; no value is rewritten.

A version of 600 s at b6a2703 had the right output, but was over its target for 498 s, by up to 38.6 s (measured).

## Limit

Four agents at once read ranges from the store and discarded them, for 2 s in each setting (measured):

| Concurrent reads | MB/s of each |
| --- | --- |
| 2 of 2 MiB | 47 to 53 |
| 4 of 2 MiB | 57 to 81 |
| 16 of 2 MiB | 46 to 77 |
| 4 of 8 MiB | 33 to 80 |

A megabyte costs a machine about 10 ms of CPU: 2 in the client, 2.5 in the tunnel's process, and the rest outside both.
A new subtask's 10.5 GB therefore need 130 to 185 s, even without writing them.

## Causes

| Observation | Cause |
| --- | --- |
| The prefetch took 324 s | Three new workers loaded 47 to 60 MB/s. The round waited for the fourth, whose core was 70 to 99% busy at 31 MB/s |
| The old workers were overloaded meanwhile | The utilization was 0.78 before traffic rose, since `cost_us` omits reading the state. The job saturates at a mean of 0.82: its busiest worker then computes for 0.89 and waits for its core for 0.10. Traffic reached that in about 20 s |
| The policy decided only then | It assumed that a rescale takes 3 s |
| For 100 s after the switch, 20 workers were slower than 16 had been | The old owners' values were 20% dead, and the limit on a half-full disk was 12%. Each rewrote about 5 GB, although its disk was 40% free |
| A slow node was to be replaced | Probably the same: it was reported during those rewrites, which compete for the core |
| The initial load took 417 s | Each host chose a store server at random, so 7 servers were 82 to 95% busy and 7 about 30% |

Our first guess was that the read limiter held the prefetch back. The probe and the CPU counters left it little to gain,
so it is unchanged.

## Changes

| Change | Gain alone |
| --- | --- |
| The limit on dead bytes follows the disk's free bytes per used byte | No rewrite is due at this size (calculated) |
| The policy's lead time includes a subtask's state at 40 MB/s, until five rescales are measured | It extrapolates up to 330 s instead of 3 s. Applied always, it cost `day-cpu` 5.5% of node time |
| A prefetch pauses while the compute thread waits for a core longer than it sleeps | See below |
| The benchmark spreads hosts evenly over the store servers | The load takes 322 and 342 s (measured); most servers are then 80 to 90% busy |
| The scenario starts at 7,100 events/s instead of 8,000, and rises by 27% in 400 s instead of 60 s | Not run alone |

In a scale-down, each busy survivor downloads 2.6 GB on the core that processes its records.
`experiments/measure_prefetch_pacing.py` replaces 500 MB of reads by 6 s of CPU work on one core. Measured once, on a busy
8-core machine:

| Utilization | Largest lag without and with pacing | Duration without and with pacing |
| --- | --- | --- |
| 0.65 | 6.8 s, 0.6 s | 9 s, 51 s |
| 0.80 | 6.2 s, 1.2 s | 8 s, 78 s |

A lower priority for the download threads was not built: they hold the GIL, and most of the cost is outside them.

## Result with the eased traffic

One run of 1,500 s with all of these changes, measured with `benchmarks.multi_host`. The output of all 11.7 million
events equals a sequential run's. Utilizations are calculated from the first run's cost per record.

| Event | Utilization | Moved | Duration | Worst freshness |
| --- | --- | --- | --- | --- |
| Scale-up from 16 to 20 | 0.77 at the decision; saturated for the last minute | 42 GB | 239 s | 4.4 s |
| Scale-down from 20 to 17 | 0.60 before, 0.71 after | 32 GB | 172 s | 3.1 s |

Neither was followed by a rewrite or a slow node.

## Lost machines in that run

The job did not return to its target in the 755 s that remained after the first of two losses.

| Loss | Recovery | Bandwidth limit at 57 to 81 MB/s | Measured |
| --- | --- | --- | --- |
| One of 17, destroyed | 16 survivors load 0.8 GB each | 10 to 14 s | Little output for about 38 s. Freshness peaked at 36 s, and was 23 s after 200 s |
| | A replacement prefetches 12.4 GB | 153 to 218 s | About 40 MB/s, until the second loss aborted it after 201 s |
| One of 16, unplanned, 205 s later | One idle node restores all 13.2 GB, judging by its disk writes | 163 to 232 s | About a tenth of the normal rate for 340 s. Freshness peaked at 328 s |

An earlier, abandoned run also lost one of 16 machines unplanned, and its freshness peaked at 25 s. We do not know why
these two machines failed, and have not excluded memory exhaustion.

## The original traffic, with a restore that does not block

The scenario again starts at 8,000 events/s, a utilization of 0.76, and rises by 27% in 60 s. One run of 1,200 s, measured
with the changes of `non-blocking-restore.md`, stepped scale-ups, and 10 independent store servers of 2 cores. The state is
211 GB, or 2.5 times the memory of 20 machines. The output of all 10.2 million events equals a sequential run's.

| Event | Moved | Duration | Worst freshness | Over the target |
| --- | --- | --- | --- | --- |
| Scale-up from 16 to 19, then to 20 in seven steps | 33 GB, then 10 GB | 173 s, then 213 s | 6.4 s | About 26 s |
| Scale-down from 20 to 17 | 31 GB | 304 s | 2.7 s | 0 s |
| One of 17 destroyed, at a utilization of 0.73 | 12.4 GB | First checkpoint after 1.6 s | 12.8 s | 166 s; the bandwidth limit is 10 to 14 s |

The scale-up missed 5 s although two things favoured it. New machines were ready after 2 s, since the policy ran at a time
scale of 30. And the policy asked for 19 subtasks 80 s before the rise, apparently extrapolating the start of the traffic. In
a trial that first grew to 18, freshness peaked at 9.3 s.

The scale-down waited for its slowest machine, which had the least idle time for its download.

After the loss, freshness was 5.4 s and then under 5 s. The policy then scaled up to 20 at constant traffic, on forecasts of
0.91 and 1.02; the mean afterwards was 0.61. The lag grew during those steps, and was back within the target 204 s after the
loss. In the trial, a loss of one of 18 at 0.69 was about 4 s over the target. So the scale-up, which makes saturated survivors
export state, probably cost more than it saved. The policy should not extrapolate across a restore.

## What limits 2 TB

All calculated; no run had that size.

- Times follow the state of one subtask, not the total. At 13 GB each, 2 TB needs 150 such machines and the times above.
  On 750 machines, one holds 2.7 GB and loads it in 45 to 90 s.
- A scale-up by a quarter moves 400 GB, which needs 1.7 GB/s from the store to end in 240 s. These 16 servers wrote
  0.65 GB/s when nearly saturated, at which the initial load would take 51 minutes.
- 32,768 key groups of the recommended 64 MB hold 2.1 TB.
- A loss gets cheaper with more machines, if all of them share it: each of 149 survivors loads 90 MB. But each then reads
  the index of the lost worker's deltas, so the store's request rate becomes the limit.
- Segments of 16 MiB make at least 120,000 entries in the coordinator's catalog.
