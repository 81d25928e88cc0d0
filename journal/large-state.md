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
