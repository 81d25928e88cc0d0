# What a lost machine costs, second by second

Figures are measured, in one run each, unless they are marked. Times count from the last commit before the loss. The limits are 8 s behind, and 10 s over the target of 5 s.

## The problem

Every destroyed VM had missed those limits. A trace of each epoch and of each read from the store gave these three accounts. The second run has the first of the changes below, and the third has the first five.

| | A quarter: 45 VMs, 11.5 GB lost | The full width with a quarter of the state: 168 VMs, 3 GB | A tenth with real CPU cost: 97 VMs, 1.6 GB |
| --- | --- | --- | --- |
| The last commit's own lag | 2.6 | 5.8: the job was waiting for slow VMs | 1.5 |
| The attempt ends | 1.0 | 1.0 | 0.6 |
| Half of the workers are deployed | 1.4 | 1.5 | 0.8 |
| The first keyed stage has run | 4.0 | 2.8, on one slow VM | 1.1 |
| First commit | 5.4 | 4.6 | 1.6 |
| **Largest lag** | **11.4** | **13.1** | **5.02** |
| **Seconds over the target** | **40** | **Over 48** | **Under 0.5** |

All three had a stated utilization below the default of 0.75, and right output. The tenth started at 0.665 and had grown by a tenth. It had 19 store hosts instead of 13, and its lost VM held less than the mean of 2.1 GB.

**In the quarter:**

- Until 5 s, all 17 store hosts sent 150 to 185 MB/s. They served all receivers alike, so the first stage had its state nearly as late as the last. The pipeline's latency came on top.
- From 7.9 to 10.2 s no checkpoint came, since six epochs of 0.36 s counted as 0.2 s each. That made the peak. The pacer now counts their real length.
- Until 14.7 s the job caught up by 0.25 s per second, which would have made it fresh at about 25 s.
- **Then its replacement node cost 5 s of lag, to add 2.3% of capacity.** The node's 20 workers got their first loans in the same epoch. Each opened TLS connections to about 40 lenders, eight at a time,
  beside 300 MB/s of downloads. That took 0.3 to 1.8 s, against 0.05 s for later epochs, and it adds up along eight stages.

So the guess that idle machines should carry load at once was wrong for a wide job.

**At the full width** the store was no limit. But a `Deploy` closes all connections to lenders, and the first epoch waited 0.2 to 0.35 s in each stage for borrowers to open them again. The replacement cost another 1.7 s.

## Changes

| Change | Gain by itself |
| --- | --- |
| A recovery does not wait for the verdict on a silent node that its peers cannot reach | 1.2 s at the full width, which already had it: launched at 1.0 s, declared lost at 2.2 s |
| Connections to lenders open at a `Deploy`, and when a shift is announced. A borrower asks 32 lenders at a time, and its download yields to those reads | Not measured alone. In the tenth the first epoch passed all stages in 0.8 s, with 13,875 continued loans |
| A preload reads blocks of 2 MiB, and each later stateful stage has half as many concurrent reads, down to an eighth | On 112 local workers with a saturated store: at most 6.7 s behind instead of 7.6 s, together with the row above. Other nodes were lost in the two runs |
| A late job's lost node is replaced at once only if its catch-up becomes a quarter faster. Otherwise that waits 30 s | It would have spared the quarter about 15 of its 40 s (calculated) |
| Loans to added subtasks that own nothing continue through a rollback, and their downloads resume | Tested only. No VM has been destroyed during a scale-up since |
| A fresh job moves no state for a lost node unless it gains a worker | Tested in the simulator. On the tenth's full cluster, such a move took 2.7 GB, and the job went from 1.4 to 4.7 s behind |
| An added subtask borrows as far ahead of its download as its node's link serves its reads | See below. Not run on VMs |

The priorities are weaker than planned. All of a receiver's blocks in the first two stages fit into its concurrent reads, and the busiest store host still sent 1.4 times the mean.
A strict order by start delays lost on paper: with S3's bandwidth it leaves links idle, and adds about 0.6 s (calculated).

## A scale-up's first seconds

`benchmarks.busy_rescale` with 650 MB per subtask, links of 100 MB/s and measured speeds. The share is that of the new workers' final keyed records.

| How far a subtask may borrow ahead | Share after 5 / 10 / 20 s | Complete | Highest freshness |
| --- | --- | --- | --- |
| A quarter of its state, as before | 24 / 53 / 81% | 30 s | 3.2 s |
| Without a limit; the `sessions` workers, relative to their group's mean | 77 / 98 / 95% | 36 s | 3.4 s |
| **While its node reads under 80 MB/s on demand** | **63 / 87 / 84%** | 32 s | 3.7 s, as just before it |

A read on demand is a part of the download, so it needs no more bytes. Two such workers on a node read about 40 MB/s each, and the link had room for that.
With 17 stateful workers on a node it has none, so the quarter remains as a minimum. The first keyed record comes after 3 to 4 s: 1 s to start the workers, 0.4 s to connect them, and one latency of the pipeline.
With the old limit, a tenth on VMs carried 24, 49 and 78%.

**A busy worker's download stays slow.** A megabyte costs such a VM about 16 ms of CPU time, so an idle quarter of a core allows 15 MB/s (calculated; 13 MB/s were measured). The tenth filled 15.8 GB in 80 s, and no other move could start.
A faster download would take that time from the records.

## Several machines

`benchmarks/lost_twentieth.toml` on 16 cores: two of 40 nodes go silent, with per-record functions, at the default utilization, and nodes take 60 s to start.
The job was at most 5.6 s behind, and over its target for 0.6 s, long before a replacement could arrive. Its output was right.

## Replaying only the lost workers

It is not built. The tenth met both limits without it, by 3 s and by 9 s, though below the default utilization. The 40 nodes met them at the default.

[The earlier estimate](rollback-loans.md#replaying-only-the-lost-workers) of its gain, at most 1.4 s, was too low for a wide job. It would save the deployment and the repeated work, which is the last commit's own lag:
about 1.7 s in the tenth, 3 s in the quarter and 6 s at the full width (calculated). It would save none of the detection or the download, which were 4 of the quarter's 5.4 s.
So at the full size it is the largest gain that is left, after more store bandwidth.

## Freshness after a rollback

A late job's reported freshness rose until it had read the whole backlog of its rollback: 35 s for a true 20 s. A new attempt has no polls from before it, so it relies on the arrival times of the records.
The synthetic source gave those relative to the start of the run, not as Unix times. Kafka and sources with event times were right.

Other sources have no such times, so checkpoints now store up to 24 polls of a backlog that is over a second old. The figure stays an upper bound, which an interpolation would not be.

## What stands in the way at the full size

- A job's largest lag is about its steady lag plus the time until its first commit, and 1 s more. With a steady lag of 2.5 s that leaves 4.5 s for 8 s, and about 4 s for 10 s over the target, at 0.25 s per second (calculated).
- 11.5 GB must leave the store in that time. At 165 MB/s for each host, 17 hosts need 4.1 s from the suspicion at 0.65 s.
- A job that is already waiting for a slow machine misses whatever the recovery does.
- A VM that is starved but still answers probes is dropped only after 4 s or more. That was not changed, since a false verdict rolls the whole job back.
