# Rescales that are short, and do not slow the job

Figures are measured, in one run each unless several are listed. "Half size" is `noisy-peak` with one of its four branches, which fits into 16 cores.

## Where the time went

The first large scale-up of `noisy-peak` took 30 to 54 s for 1.1 to 1.7 GB. One of 160 to 192 subtasks, traced on 16 cores:

| Seconds after the nodes were ready | |
| --- | --- |
| 0.6 | The controller's request, and the coordinator's plan |
| 1.4 | The workers have started |
| 2.0 | Their connections are open. The switch to the [interim assignment](scale-up-loans.md) starts |
| 5 | The added subtasks have 80% of their share |
| 8 | They have downloaded nearly all of their state |
| 8 to 49 | **The filling does not end.** Each shift returns or offers a few more key groups, which restarts its timeout of 3 s |
| 54 | The rest is copied, and the final switch is committed |

So the guess that the transfer was slow was wrong. But no other rescale could start meanwhile, and four more nodes stayed idle for 40 s.

At the full size, a switch seemed to leave 317,000 events/s for 10 s. **That was wrong too.** During the prefetch before it, the job had committed 1.45 M events/s for 16 s.
Two VMs then lost 3.5 of their 6 cores, and nearly every wait of over 0.9 s was a borrower's, for values from one of them. [Warm copies](warm-copies.md) address that.
Process starts took 0.3 to 0.8 s, and no trace showed a drained pipeline. The 4 to 6 s of `reserve` and the 3 to 6 s of `switch` are each one latency of the pipeline, during which the job runs.

Prefetches did slow their receivers. In a quarter of the full size, two VMs with 20 workers each received 250 MB/s. Their workers waited for a core 45% of the time instead of 4%,
and the job fell from about 400,000 to 260,000 events/s for 20 s.

## Changes

| Problem | Change | Gain |
| --- | --- | --- |
| The filling did not end | It ends once each added subtask has had all that it can take, with at most 16 MiB left to download | Half size, 89 to 105 subtasks: 12 s instead of 38 s. A first version, which stopped lending until all downloads had ended, took 14 and 18 s, and left two subtasks at 40% of their share for 8 s |
| An added subtask on a slow node got its whole share, and queued 1.4 s before its first sample counted | An unmeasured worker counts as twice as costly, and fills only to the level of other borrowers | Not measured alone. The second half arrives 1 to 2.3 s later |
| Every added subtask began with the same, busiest lenders, so slow VMs sent 21 to 27 MB/s | Loans and downloads take turns among the lenders | Not measured alone |
| Loans that the switch keeps could not move for 4 to 8 s, while one added subtask had a load of 1.3 | They may return. One shift lends them again, a checkpoint before the switch | Not measured alone |
| One slow node sent the rest of the prefetch to the store, whose limit starts low | A slow node copies up to 64 MiB times its speed | Half size: 0.9 to 2.0 s instead of 1.4 to 6.6 s, for 70 to 240 MiB |
| After a switch, the samples of the epochs still in flight were dropped, so deep stages had costs of one latency ago | They count | Not measured alone |
| 28 stateless subtasks waited 45 s for the migrations of their rescale | The bytes that one node receives decide on an interim assignment | Tested only |
| After a withdrawal, the next rescale chose other key groups than those downloaded | It plans from the loans | Tested only |
| The first shifts of an attempt were skipped instead of deferred | A backlog defers them | Not measured alone |

At half size with the default policy and all of these, and the shifts' own changes of that day, six rescales took 5 to 13 s, and the job was at most 5.3 s behind after its warm-up.

## A prefetch in a late job

A prefetch was allowed 2 s of its threads' CPU time at the records' expense. That time omits the kernel, the tunnel and the S3 client, so the allowance covered whole downloads.
Idle time is no sufficient signal either: a worker whose function waits is often idle on a saturated node. `experiments/measure_contended_download.py` loads 800 MB on two cores, where a tunnel takes 10 ms per MB.

| Pacing: duration; mean and longest delay of a task | 2 workers that compute | 7 workers that mostly wait |
| --- | --- | --- |
| Allowed lag, as before | 10.1 s; 1.74 and 2.91 s | 8.6 s; 0.39 and 0.98 s |
| Idle time only, which those two VMs had | 14.3 s; 0.04 and 0.15 s | 9.2 s; 0.09 and 0.27 s |
| Also a rate that falls while the wait for a core is over 12% | 46.3 s; 0.01 and 0.03 s | 13.9 s; 0.02 and 0.07 s |
| **The same, over 12% plus 0.4 times the thread's CPU time** | 19.1 s; 0.03 and 0.09 s | 12.7 s; 0.03 and 0.07 s |

Such a rate was [rejected earlier](download-feedback.md#the-receivers-cpu-time) for its duration. It now applies only while the job has used half of its freshness target.
A worker that has had no idle time for 5 s is exempt, since it would be as late after a slower download.

## Results

`noisy-peak` on a 32-core machine, traced, with right output. **It still misses its expectations, and two of the runs are worse than the 63, 32 and 40 s before.**
Those earlier runs were not traced and had another host, and no run of their commit was made beside these, so a regression is neither shown nor excluded.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Cores that the machine's own host withheld | 0.4 | 0.8 | 1.8 |
| Seconds behind from 60 to 70 s | 12.0 | 13.7 | 13.0 |
| The scale-up from 160 to 208 subtasks, with 2.4 GB | 27.5 s | 22.6 s | 25.9 s |
| The added workers' busy time relative to the others', 5 and 7 s after its start | 0.75; 1.12 | 0.81; 1.07 | 0.83; 0.97 |
| Events/s on 52 nodes, from 80 to 130 s | 83,000 | 84,000 | 75,000 |
| Over the target | 38 s | 127 s | 165 s |

The added nodes carry their load within 5 to 7 s, but 12 s of backlog at a surplus of 9,000 events/s takes far longer than the warm-up. Runs 2 and 3 also fell behind later on 50 to 52 nodes, mostly while no rescale ran.
The filling took 14 to 18 s, against 5 to 7 s at half size. That is not traced.

`benchmarks.busy_rescale`, with 650 MB per subtask and links of 100 MB/s, is about as before: keyed records after 3.4 s, and 25, 59 and 99% of the share after 5, 10 and 20 s. It took 34 s instead of 24 s, and the freshness rose from 1.7 to at most 3.6 s.

Without tracing, on 95270be9, three runs of `noisy-peak` were over the target for 13, 30 and 6 s, against 63, 32 and 40 s for 926ee8fc on another day. They took 10,811, 10,610 and 10,362 node seconds, without a reversal.
Each was 11 to 13 s behind at 70 s, and within 5 s from 96 to 105 s on. The second was late again later. Each kept 50 to 52 nodes until 190 s or longer, and the limit allows a mean of 47.

## Not built

| Option | Reason |
| --- | --- |
| Start the prefetch before the size report, and before the last shift is committed | It saves one latency of a phase that costs no throughput, and weakens P5. Added subtasks do not wait for it |
| Decide the switch for each group when its epoch arrives | The deferred shifts of the epochs in flight still end without a move, so a deep stage goes unbalanced for up to one latency. Estimated at 0.3 s of lag, or 1 s at the full size |
| Make the holders the final owners, without a prefetch | A node that is slow for seconds would own too little for good |
| An interim assignment for a rescale that shrinks a group, or for a migration | It would have a parallelism that nobody requested, which a failure makes lasting. A slow old owner would also serve all of its state |
| Start at the read limit of the previous prefetch | That limit may never have been reached, and a store host may have become slow. The start from four reads costs up to 10 s |

## Open

- A worker without records downloads at full speed beside busy ones, and the downloads of loans ignore waits for a core.
- A tenth with real CPU cost stayed within 4.0 s through a scale-up, but its filling lasted over 66 s: subtasks with 2 GB downloaded at 13 MB/s once they were busy. A rollback meanwhile ends their loans.
