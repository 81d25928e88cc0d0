# Hundreds of restarts, and what else makes a small job late

## Problem

A lost node with 200 jobs should be at most 5 s over the target. Those jobs restart on one empty node of 4 cores, so each may use about 0.1 s of CPU time.
That case had not been measured since 0.5, where it took 22 s. It took 9.9 s. With the [epoch queue](epoch-queue.md#a-lost-node), restarts also delayed the other nodes' jobs.

## Where a restart's time went

A job that parses JSON, keeps state and sums windows, at 25 events/s, with MinIO and TLS (measured in single workers):

| Step | CPU time | Change |
| --- | --- | --- |
| Creating the S3 client | 18 ms | The fork server does it. The client has no thread or socket before its first request |
| Loading the certificate | 8 ms | Likewise. OpenSSL's initialization alone would have saved half |
| The decoder of commands, and imports for the job file | About 10 ms | Likewise |
| Five to eight epochs, whose limits began at 17 records | About 120 ms | A small job's first epoch reads its whole backlog, and the second waits for its commit |
| From the fork to the Deploy | 40 to 49 ms, then 16 to 18 | The first three rows |
| From the fork until the job has caught up | About 190 ms, then 85 | All of them |

What remains is flat: 18% page faults after the fork, 9% thread switches, 6% forks and new threads, and the restore of about 16 segments.

Two further changes protect the node's other jobs. They were not measured apart.

- **Starts pause only while a queued epoch is overdue,** by 0.6 s. Until then they lengthen the residents' epochs, which frees some of their fixed cost. Yielding to every waiting epoch would leave a full node
  only its minimum of four starts a second. An overdue checkpoint no longer waits up to a second for the next bundle.
- **One queue orders all starts:** recoveries and moves off an overloaded node first, and then by load. A large job that left a slow node had waited 5.7 s behind 79 moves of a consolidation.

## Results

200 such jobs on a node of 4 cores, which is killed, with an empty spare on the same cores. Time in which any job was over 5 s (measured; the checked output of every 25th job was right):

| Version | Time over the target | Highest freshness |
| --- | --- | --- |
| Before (ba83287d), one run | 9.9 s | 14.6 s |
| Without the preloaded certificate, beside that run | 5.0 s | 9.4 s |
| Now, three runs | **4.7; 4.5; 4.8 s** | 8.9; 9.1; 9.6 s |
| Now, with `--checkpoint-interval-s 1`, which rules out long epochs; one run | 5.1 s | 9.9 s |

Two runs shared 16 cores at a time. The margin is small, and a killed node is noticed at once, where a silent one takes a second or two more.

`1000-jobs` needs 29 cores, and was **not run again**. Smaller copies, with one node killed (measured, one run for each cell; all output was right):

| Scenario | Before: worst job; late job seconds | After |
| --- | --- | --- |
| 360 jobs on 6 nodes of one core | 2.5 s; 54 | 1.8 s; 7 |
| The same on 5 or 6 nodes | 1.0 s; 2 | 1.1 s; 5 |
| 350 lighter jobs on 5 nodes | 2.7 s; 115 | 0.3 s; 0 |
| Half of `1000-jobs` on nodes of 2 cores: 6 of them before, and 5 after | 2.2 s; 35 | 2.3 s; 94 |

The number of jobs on the killed node differs between runs, and was not recorded, so the rows are weak evidence. None reproduces the 15 s of the full scenario, so they do not show that it is gone. In the last row a survivor was given more load than its cores could carry, and 110 periods of its jobs ended up to 1.1 s late.
No order of starts helps there; spare capacity does.

## The other causes of late jobs

The causes are those of the [last day of 4,000 jobs](crowded-nodes.md#the-second-run).

| Cause | What answers it | Evidence (measured, one run each) |
| --- | --- | --- |
| The start of traffic, or any burst | A bug, now fixed. A backlog's last epochs were no checkpoints, and the next long epoch came 3 s later | The highest freshness at the start fell from 5.8 to 4.5 s |
| The morning rise | The margin of 12%, and feedback from saturated nodes | 800 jobs from 03:35 to 06:10: at most 4.1 s behind. Its three nodes were only 42% busy |
| Migrations | The order of starts | A consolidation from 6 to 5 nodes: at most 4.2 s |
| Slow log writes | Shorter [folds](fleet-store-requests.md#the-fold-of-a-large-shard). `bench` also waited 0.1 s for its own GIL in each read, and now 0.01 s | A store that stalls for 2 s still makes every small job late |
| A slow host | **Nothing in time** | A node at 63% for 20 s: the worst job was over for 17 s before, and 7 s after. The late job seconds rose from 237 to 478, on 5 nodes instead of 6 |

A day of 20 minutes allows 1.2 s over the target. A full node that loses 37% of its speed has a late job after 3.8 to 6 s, and its first move is requested after 3.6 to 5.5 s.
Medium jobs do not queue, so the small ones bear the whole shortfall. Three options were not built:

| Option | Why not |
| --- | --- |
| Nodes that are at most 63% busy | About 17 nodes before any loss to packing, against a target of 16 |
| A period of 2 s, which doubles the slack | About 1.1 nodes more, and the margin has already raised 14.0 to 15.7 (calculated) |
| Move jobs on the host's speed alone, after 1 s | It gains 2 s, which is too little, and each burst of steal time would cost about 100 moves |

In both runs a consolidation also moved jobs onto the slow node, 3 to 4 s after it had slowed. The controller did not know of it yet.

## A poll missed a confirmed jump

When an idle job's epochs moved from 30 to 60 s apart, a test timed out. A jump in event time at a partition's end is confirmed after 10 s, and only an epoch reported that.
So the test had always waited for the epoch that ends the polls. A poll now compares the source's watermarks with those of the last epoch.
