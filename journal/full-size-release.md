# The largest job for release 0.6: where the time goes

All figures are measured, in one run each, with the default policy. The VMs share their hosts, and their network is tunnelled. The output of every run was checked, and right.
[The table for 90de64f5](full-size-baseline.md) has the same method: the limit is the workers divided by the measured task time per event, and a path's limit is the sum of its median tasks.

## The full size

3,467 waiting workers and 2.02 TB on 174 VMs of 6 cores, at 1.5 M events/s and a stated utilization of 0.67, for 300 s (0c24bb5a). One more VM was idle, 79 held the store, and the coordinator had its own.
All 449,916,087 events were right. **It carries the input, but misses its freshness: within 5 s for 35% of the time after the warm-up, and at most 17.7 s behind.**

| Period | What happened | Events/s; the limit | Seconds behind |
| --- | --- | --- | --- |
| 0 to 35 s | The traffic starts at once, and ten VMs lose 1.5 to 3 of their cores. An eviction of eight starts at 11 s | 0.94 M; 1.96 M | Rising to 15 |
| 40 to 85 s | Its prefetch of 96 GB | 1.56 M; 2.28 M | 16 |
| 96 to 120 s | The catch-up, on 166 VMs | **1.87 M**; 2.15 M | Falling to 5 |
| 125 to 230 s | Steady. Four VMs lose about a core each | All; 2.09 M | Median 4.4, at most 6.4; **83% within 5 s** |
| From 232 s | A destroyed VM. Its replacement starts at 276 s | All, on average | At most **9.5**, and over 5 s for nearly all of the remaining 68 s |

90de64f5 reached 785,000 events/s, or 0.43 of its limit. The catch-up reached 0.87.

Seconds from the start of a checkpoint's epoch until 50%, 90% and all of the machines had finished, along the slowest path:

| Phase | From 0 to 35 s | From 125 to 230 s | A quarter of the state, quiet hosts |
| --- | --- | --- | --- |
| Read and parse | 0.37 / 0.40 / 0.57 | 0.15 / 0.17 / 0.33 | 0.10 / 0.12 / 0.17 |
| `deduplicate` | 0.80 / 0.87 / 1.36 | 0.54 / 0.58 / 0.81 | 0.34 / 0.36 / 0.41 |
| `sessions` | 1.60 / 1.64 / 1.98 | 0.99 / 1.03 / 1.17 | 0.57 / 0.60 / 0.64 |
| `enrich` | 2.22 / 2.26 / 2.35 | 1.40 / 1.45 / 1.55 | 0.80 / 0.82 / 0.86 |
| A branch's first keyed stage | 2.67 / 2.75 / **4.41** | 1.78 / 1.84 / 2.07 | 1.00 / 1.02 / 1.07 |
| Its second | 4.83 / 4.91 / 5.07 | 2.31 / 2.36 / 2.52 | 1.27 / 1.29 / 1.35 |
| Its third | 5.33 / 5.36 / 5.57 | 2.76 / 2.82 / 2.96 | 1.53 / 1.55 / 1.59 |
| Its fourth | 5.84 / 5.87 / 5.99 | 3.17 / 3.23 / 3.33 | 1.75 / 1.77 / 1.80 |
| Uploaded, all branches | 6.17 / 6.22 / 6.62 | 3.41 / 3.49 / 3.65 | 1.87 / 1.90 / 1.96 |
| **Committed**; the sum of the median tasks | **6.88**; 1.48 | **3.86**; 1.19 | **2.21**; 1.08 |
| Sum of the long tails | 3.46 | 1.35 | 0.39 |
| Workers' time in functions; in the engine; waiting | 44%; 4%; 52% | 67%; 6%; 28% | 65%; 4%; 32% |
| Per machine: sent | 15 MB/s | 19 MB/s | 18 MB/s |
| Cores of the coordinator | 0.77 | **1.04** | 0.87 |

From 125 to 230 s, sending and uploading took 2.6% of a core for each worker, and disks were about 1% busy.

**The last ones were slower machines, and workers that had waited for them.** In the first period, two starved VMs were last in 35% of the stages. In the steady period, the two worst were last in 19%.
The last worker of a keyed stage mostly had fewer records than the median, and had queued for 0.13 to 0.30 s.

| After the destroyed VM, from the last commit | 50% / 90% / last | At 90de64f5 | Limit |
| --- | --- | --- | --- |
| Deployed | 1.6 / 1.7 / 2.3 s | 2.8 / 3.1 / 4.3 s | 1.2 s |
| The first keyed stage runs again | 1.9 / 2.1 / 2.3 s | 4.8 / 12.5 / 19.0 s | 2 s |
| First commit | **3.2 s** | 21.5 s | 3 s |

## Smaller runs

| Run | Without a fault | A destroyed VM |
| --- | --- | --- |
| The full width with a quarter of the state: 3,356 workers on 168 VMs (7ac02d2d) | Always within 5 s for 65 s, with a median of 2.5 s. One VM then lost half of its cores, and the job stayed 5 to 7 s behind: [no eviction came](straggler-nodes.md#on-vms-no-eviction-came) | Already late: first commit after 4.6 s, at most 13.1 s behind |
| A quarter: 880 workers and 504 GB on 44 VMs (ba83287d) | 97% within 5 s, with a median of 2.5 s until [one late source](late-source.md) | 5.4 s; 11.4 s behind, and 40 s over |
| A tenth with real CPU cost, on 90 to 97 VMs, at 0.665, before the policy's last changes | Its start cost 6 s, and it was 6 to 8.4 s behind until 80 s. From 45 to 120 s we stopped one VM for 64% of the time. From 85 s on it was within 5 s, apart from the loss | 1.6 s; **5.02 s behind** |

## What stands in the way

1. **An eviction takes 81 s with 2 TB.** The reservation took 6 s, the prefetch 43, two more rounds 26 for only 1.3 GB, and the switch 6. The simulator had said 9 to 14 s.
   It did help: the rate rose from 1.56 to 1.87 M events/s on fewer machines. But every move blocks the next, and meanwhile other VMs become slow.
   The workers of a starved VM should instead leave the exchange first, and their values follow from the store on demand, as after a loss. That took 3 s here.
2. **The path leaves about a second of slack.** Workers that share cores have epochs of 0.2 s, so eight median tasks alone take 1.1 to 1.2 s, against a target of 1.6 s for the whole path.
   It was 2.2 s on quiet hosts, and 3.9 s with four VMs that each lost a core. Those are too fast for an eviction.
3. **The coordinator's core is full** at this width: up to 1.04 cores, with stalls of up to 0.8 s in the steady period. Its profile is [flat](late-source.md#what-was-tried-beside-it), so only a second process would help.
4. **A start under full load loses 6 to 14 s** on noisy hosts. No speed is known before the first records, so the initial shares are equal, and the first shifts ordered 11.5 GB of warm copies within 10 s.

## A day of a tenth

Real CPU cost and 202 GB, with default settings, on up to 97 VMs: a day in 30 minutes, from 20:00 (0c24bb5a). All 144,226,308 events were right.
**It misses both targets: within 5 s for 66% of the time, at most 23 s behind, and 65.1 nodes on average.** At the measured 1.74 ms per event, sizing for the peak at 0.75 takes 87 nodes, so that saves 25%.

| Move at | Subtasks | GB | Seconds | Meanwhile |
| --- | --- | --- | --- | --- |
| 6 s | 320 to 388 | 34 | 153 | Up to 13 s behind. From 90 s on it was fresh at the peak, with a p99 of 3.7 s |
| 195 s | To 286 | 53 | 277 | The input fell to a quarter of the peak, on all 97 nodes |
| 475 s | To 87 | 145 | 220 | The night passed on 74 nodes |
| 720 s | To 92 | 9 | 134 | The morning rise began |
| 858 s | To 142 | 73 | 347 | Up to 23 s behind |
| 1,210 s | To 191 | 54 | 302 | Up to 13 s behind |
| 1,516 s | To 202 | 11 | 49 | An eighth move followed, and had not ended with the run |

**What stands in the way is the duration of the moves.** They followed each other almost without a pause, and the longest took 4.6 hours of that day, since the day is compressed 48 times and the transfers are not.
The whole job moved only 70 to 660 MB/s, presumably because a prefetch yields to its workers' tasks. Nodes are released only when a move ends, and no move can change its target.
A day in real time would give the same moves 48 times as long, but none was run. The simulator had predicted 57 to 59 nodes and 59 to 135 s late, where the run was 614 s late.
