# The CPU time of a transfer

## Problem

One scale-up of `day-cpu` loaded 558 MiB into a running worker in 78 s, and replacing a lost node of the 40-operator job took
11 to 16 s. A traced copy of `day-cpu` on 8 cores loaded 3.1 GB in 45 s into a worker whose core stayed 31% idle (all measured).

## Limit

A megabyte of 1.5 to 2 kB values costs its receiver about 4 ms of CPU time from a directory store and 6 to 7 ms from a peer, and its sender about
3 ms (estimated from per-second CPU counters). A transfer of C CPU seconds that lasts T adds C − idle × T to a worker's lag. The 558 MiB
were therefore about 2.3 s of work. On a saturated worker, that lag is the same however slowly they load.

## Causes

| Cause | Change |
| --- | --- |
| Downloads paused while the compute thread waited for a core longer than it slept. That left idle time unused, and held a busy worker near 4 MB/s. | A download continues whenever the compute thread has nothing to run. |
| A download had no way to end without idle time. | Its last 2 s of CPU time take 40% of the worker, or its last 0.6 s if the rescale removes workers. That allowance grows while the worker is never idle. A restore has none. |
| Between two tasks of 0.1 to 0.2 s, a saturated worker sent one part of 4 MiB, and applied received parts for 8 ms: 7 to 14 MB/s (calculated from the code). | Peer copies get up to 40% of the compute thread, averaged over 0.25 s. |

## Results

Measured once each. `experiments/measure_prefetch_pacing.py` isolates the first change, with a download of 6.25 CPU seconds. The old
pacer's figures are those of `large-state.md`.

| Utilization | Limit without lag | No pacing | Old pacer | Idle time |
| --- | --- | --- | --- | --- |
| 0.65 | 17.9 s | 7.9 s, lag 5.7 s | 51 s, 0.6 s | 18.4 s, 0.3 s |
| 0.80 | 31.3 s | 7.9 s, lag 6.1 s | 78 s, 1.2 s | 32.2 s, 0.3 s |

The other two were not measured alone. With all three, on 8 pinned cores, at 43% of `day-cpu`'s rate and half its state:

| | e44c420 | a7def4a |
| --- | --- | --- |
| Loading 3.1 GB into a running worker | 45.2 s, core 69% busy | 19.9 s, 97% |
| Over the target | 11 s | 0 s |
| Node seconds | 1,423 | 1,279 |

On 32 pinned cores with S3's latency, `deep-faults` without its target was 0 s over, with replacements of 3.4 and 6.5 s. The first 135 s of
`deep-faults-busy` were 13.2, 1.3 and 0 s over, with no rescale above 4.4 s.

## Options that were not built

- **A deadline from the transfer model, as a minimum rate.** Where a megabyte costs three times the model's figure, as on VMs with a
  tunnelled network, the error would become lag.
- **Using the allowed lag first.** The records then take the following idle time to catch up, so the download ends no sooner.
- **Delaying a rescale in the coordinator while the lag falls.** That needs about 3 s of commits, which a needed replacement would lose.

## Not solved

- We guessed that a replacement waited for the paused node, or for values that its senders had not restored. The traces showed neither.
- The remaining lateness after a loss comes with rescales during the catch-up. In the run with 0 s, a spare took over and nothing moved. In the one
  with 13.2 s, a spare took over too, but a migration loaded 344 MB into a worker that was 90% busy, was withdrawn after 3.7 s, and was followed by
  a scale-up of 461 MB. We suspect costs that are measured during the restore: the policy ignores a warm-up after a rescale, but not after a rollback.
- A switch takes one latency of the pipeline, 1.2 to 1.9 s in the 40-operator job under backlog. It is unchanged, as are a wide job's fixed costs.
- `estimate_transfer_s` still allows every transfer 0.6 s of lag, so it overestimates a scale-up into a saturated worker.
