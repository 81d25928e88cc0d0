# Random faults under load

## Problem

`faults.toml` fires eight chosen faults. The promises must also hold for the combinations that nobody chose.
`benchmarks/fault_campaign.py` goes through every (role, action, rescale phase) on a three-member etcd and MinIO, with
a job that has two sources, a diamond, rewritten state and a window. Traffic steps before each fault to cause a
rescale. A fault that waits for a rescale can fire together with later ones; we kept that, because it found the worst
case.

## What the runs found

Measured on a 32-core machine shared with other work. The current figures are in `docs/results.md`.

| Run | Result | Cause | Change |
| --- | --- | --- | --- |
| Seeds 0 to 5, 86 faults | No violation; one gap of 12.8 s | A coordinator was partitioned while etcd lost its quorum. Each election restarts lease timers, so no standby took over. | Coordinators watch each other (`failure-detection.md`). |
| Seeds 12 to 47, 259 faults | One job never resumed, leaving 308,213 events unprocessed; one gap of 12.8 s; two runs without a report | Two campaigns ran at once and exhausted the machine's 32,768 process IDs: role processes had 42 threads each, mostly from libraries that start one per core. That ended the accept loops of etcd's proxies. The logs of the stalled job suggest that every coordinator's registration then expired, so its agents stopped dialing a healthy coordinator. | Thread pools are limited, the proxy survives a failed thread start, and agents keep dialing while no coordinator is registered. |

The 27 runs of that campaign which started after the shortage had no violation and no gap over 7.6 s.

With 16 faults per run, up to 7 never fired: after the first simulated day the policy stops following traffic that
steps up and down every 20 s. The default is now 8 per run, and the final campaign repeats both sets of seeds.

## Found by other runs of bench

| Scenario | Symptom | Cause |
| --- | --- | --- |
| Every node of a job killed | Freshness reached 10.7 s | The controller placed the job on the dead nodes again, and the refusals built up a back-off. |
| `day-cpu.toml` | 3 s after traffic started, every operator was scaled to 1 | The idle preload had set the rate to 0, and a rise from 0 needed three samples to be believed. |
| A deep graph on a core shared with six busy loops | About 20 records/s, where the CPU share allowed far more | Epoch admission counted time spent waiting for a core as work, which smaller epochs do not reduce. |

## Recovery from a slow store

The first full campaign ran five to seven clusters on each 8-core machine, about twice the density of the earlier ones,
and had six gaps over 10 s. In seeds 3 and 49 the node loss was detected in 3 s and 0.2 s, but the next attempt's first
checkpoint took 13 s. Around node losses in those runs, the true processing rate of `sessions` fell from 1,300 to
between 65 and 276 records/s while the other operators kept theirs. `sessions` has nearly all of the state, which
points to lazy restore: its reads from the store block the compute thread and count as busy time, so the policy also
scaled it to its maximum.

On the same starved machine `faults.toml` had no violation and no gap over 4.6 s, but missed two of its freshness
checks (a maximum of 13.6 s, and 62.6% within the target). It had passed all twelve there minutes earlier.

To separate the machine from the code, we ran both again at a later commit on another, less loaded 8-core machine.
`faults.toml` passed all twelve checks, and seed 3 had no gap over 5.9 s, although its freshness still reached 52 s.
These two runs are not in the campaign's table.

We then reproduced it with the campaign's job, two node kills in 50 s, and 30 ms added to each read
(`benchmarks.with_minio --read-latency-ms 30`), on an 8-core machine shared with other work:

| Code | Longest gap | Worst freshness | Within 5 s | Migration after a kill |
| --- | --- | --- | --- | --- |
| 336e1e5 | 2.4 s | 9.2 s | 51% | 8.2 and 9.6 s; the policy also requested a scale-up |
| With the changes below, two runs | 1.6 and 1.6 s | 3.2 and 2.8 s | 100% | 2.8 and 3.2 s in the first run |

That confirms the slow recovery, but did not reproduce a gap of 10 s. The changes were measured only together:

- A batch read its values from one segment after another. It now reads 16 at a time.
- That wait counted as busy time. It now only shortens the following epochs.
- Downloads used 2 threads and synced after each segment, however small. They now use 4 and sync every 2 MiB.
- Under backlog, downloads were started and applied for only 8 ms per task. They now also get the time that reads waited.
- Restores read fewer segments (`restore-requests.md`), and a prefetch no longer waits for commits.

The campaign's seeds then gave 411 faults and a longest gap of 7.4 s, at commit 71e4b98. That is not a controlled
comparison. Pacing and recovery had changed too, and 11 clusters shared 32 cores with other work, which is less dense.
