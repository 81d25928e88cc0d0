# Catch-up and coordinator cost of a wide job

## Question for many machines

Written before any cluster was started. In the day of `baeab90`, 3,100 workers were within 5 s for 64% of the time, and
the coordinators used up to 0.78 cores. That run's samples and a calculation suggest causes, but one machine cannot run
3,000 real workers, so it cannot confirm them:

1. With proportional record limits and without optional rescales during a catch-up, how fast does a backlog drain, and
   which worker bounds it?
2. With paced compaction and prefetch, does every rescale stay within 5 s? If not, which stage is late?
3. What do the coordinators cost with one report per node and epoch, on a real network?

About 400 workers on 10 nodes come first, with tracing, and then one day at full size.

## Why the backlog drained slowly

At utilization 0.75 a job can read 1.33 times its arrivals, so freshness can improve by 13 s in 40 s. After the power loss
it improved by 4 s. The samples of that run show three causes:

- **Rescales that added no capacity.** The lost subtasks went to 8 spare nodes, and 5 s after output resumed the controller
  consolidated them, which added 3 s of backlog. After the second fault the pauses of the recovery and of a migration added
  up to a "shortfall", for which the policy grew the job by 1.5%, in a rescale of 10 s.
- **The total backlog drained at 17% of the arrival rate, but the oldest record did not follow.** At 300 s the backlog was
  1.3 s of arrivals and the coordinator estimated 7 s, while output was 10.9 s behind. All sources had the same record
  limit, and 2,048 partitions on 256 subtasks leave one with 1.09 times the mean traffic (computed).
- **The drain term had no reason to act.** It adds capacity if a backlog would last over about 45 s. Seven seconds of
  arrivals take 21 s at the roofline and 41 s at 17%. It is unchanged: the cluster had only 10% more slots, and a rescale
  takes 8 s.

| Change | Gain alone |
| --- | --- |
| Under backlog, a source of a wide job lowers its limit in proportion to its backlog, to at least 0.85 | Simulated with `experiments/wide_pacing.py`, after a stall of 7 s: fresh after 27 s instead of 33 s with equal sources, 30 instead of 35 s with one at 1.09, 58 instead of 70 s with one at 1.2 |
| No consolidation while a job catches up. A shortfall must arise within one generation, and adds at least 10% | Not measured alone on machines. In the simulator, the savings, freshness and rescale counts of the 19 scenarios other than `fleet`, and their means over 200 random ones, are unchanged |

The first guess was that the source with 1.09 explains the whole miss. The simulation gives it only 2 s, because its
workers have no overhead and that source keeps 22% of headroom.

Limits in proportion to arrival rates were rejected: a backlog in a quiet partition would drain slowly. Narrow jobs keep
equal limits, since their sources are often the bottleneck themselves.

## Two small runs

Measured once each, with tracing: a day in 320 s, up to 22,000 events/s and about 410 workers, 47 per node, with both faults.
In each run one node lost 2 to 5 of its 8 vCPUs to other guests.

| | `bf664c8` | `c128c15` |
| --- | --- | --- |
| Largest freshness during the rise | 11.8 s | 3.5 s |
| Longest rescale of the rise | 10.2 s | 5.4 s |
| Output gap after the destroyed node | 11.9 s | 9.6 s |
| 20 s after that gap | 22 s behind, and not improving | 9.8 s, and within 5 s after 25 s |
| Output | Stopped without a check | All 4,228,557 events right. Always within 5 s outside the faults |

The second run had one more node, so its migration after the destroyed node found room. The changes between them were
not measured alone:

| Observation in the first run | Change |
| --- | --- |
| A limit of 130 read 210 records, because the share of each of 100 partitions was rounded up. Up to 3.5 s of epochs queued at the slow node's sources. Each switch waited behind them, so capacity came late and the queue stayed | Partitions take turns in being rounded up |
| The slow node's sources spent about 0.05 s per epoch outside their tasks, which the pacer did not see | Work time includes the time between consecutive tasks |
| A worker that had absorbed a lost source subtask read two limits per epoch with one share of the partitions. It became the bottleneck, and the job read only as much as arrived | The limit is per worker |
| Eight survivors read the segments of each lost subtask: 2 GB for about 40 MB of state, and the store was saturated for 8 s | Five survivors. The second run read 1.4 GB |

Shrinking epochs while more than 18 are in flight was rejected without a run. It would correct any error of the work
estimate, but a job whose latency comes from its network would lose a fifth of its throughput.

## The coordinator

Measured with `experiments/wide_coordinator.py`, both commits at the same time on a heavily shared 8-core machine: a real
coordinator, 66 real agents with TLS, and 3,000 stub workers.

| Reports per epoch | Cores, in four intervals of 15 s |
| --- | --- |
| One per worker | 0.31, 0.34, 0.33, 0.37 |
| One per node (`a4aeeca`) | 0.17, 0.20, 0.19, 0.22 |

The agent and the coordinator use the same merge. Each follows its busiest sender, so no per-worker figure is sent. A single
report passes through unchanged, which spares a tiny job the NumPy calls of the former tracker.

Of the remaining samples, a third is the segment catalog, about 10 µs for each of 2,850 segments per checkpoint. That part
still grows with the workers. Packing key groups lazily was rejected: it would move about 0.5 s into each recovery.

In the old run's samples the control host sent 28 MB in the second in which a prefetch began, and commits were then 1 s later.
The Prefetch now goes to an eighth of the nodes every 0.15 s. Sending only the changed owners would be smaller still,
but needs a second encoding of assignments.

## The freshness in `status`

It was the commit's age plus backlog / arrival rate, from two metric samples of one generation, 3 s apart. After a rollback
it showed 5 s for 25 s while output was 20 s behind. Each epoch's report now counts the records read and left unread. Their
sum at each checkpoint is a point on the arrival curve, and the estimate interpolates the time at which the committed count
had arrived. It needs no metrics and follows a changing rate. It is still a mean over the partitions.

In the full-size run it was a median of 0.5 s below the largest freshness that `bench` saw in the same second, and within
3.5 s in 95% of the samples. Just after the two rollbacks it showed 16.1 and 27.5 s, against 16.1 and 27.8 s.

## The full-size run

b37c352's `docs/wide-job.md` has the figures of `2ec2054`: 25% within 5 s, against 64% before. The guess from the second small run, that
the job now tolerates a starved node, was wrong. There that node ran for only a minute, and was then the one that lost power.

1. **The backlog did not drain until traffic fell.** From 105 to 490 s, one host with 4.2 vCPUs of steal time finished 50% of
   all stages last, and three others 32%. An epoch took about 4 s instead of 2 s, so the window of 23 epochs stayed nearly
   full. Scale-ups helped little, and the last one added to the load of two more starved hosts. Idle, they had shown 0.3
   vCPUs of steal time or less.
2. **Seven scale-ups, up to 1,623 workers, stayed within 5 s.** The later ones cannot be separated from the starved hosts.
   Until 210 s, 1 of 218 checkpoints waited over 1 s for uploads. From then to 500 s, 93 of 293 did, although uploads
   averaged at most 130 MB/s over 15 s and peaked at 229 MB/s. The store's disk went from 15 to 6 GB free
   in that time, and its host lost up to 2 vCPUs. Which of these mattered is unknown.
3. **The coordinators used 0.32 cores, and at most 0.44**, against 0.55 and 0.78 on another host.

Two changes followed. The budget allowed no second full-size run, so **neither has a measured gain**. The small day in
b37c352's `docs/wide-job.md` shows only that they work.

**Even checkpoints.** A fifth of the checkpoints held one or two epochs, because scheduled and early ones alternated. With
a slow store they used up the limit of seven uncommitted checkpoints, and admission stopped for up to 3 s. Under backlog
a wide job's checkpoint now waits for a whole interval of epochs.

**Replacing starved nodes.** Steal time under load separates these hosts well: 2 to 4.2 vCPUs for minutes, against at most
0.8 for about 90% of the hosts.

| Option | Decision |
| --- | --- |
| Drain a node with over 25% of steal time | Chosen. It reuses the drain, and the signal does not depend on the job |
| Drain the node that most often finishes an epoch last | It would catch any slowness, but also the node with a hot key or the last stage, again after each move |
| Give a slow node's workers fewer key groups | It needs no spare node. But the stalls between their tasks would probably remain. Not tried |
| A longer window | It would restore throughput, but not freshness |

## Both versions on one host

To look for a regression, `wide_job --autoscale --rate 10000 --cost-factor 9 --key-fraction 0.0025 --zipf-exponent 0.5
--duration-s 130 --node-slots 47` ran alternately on a 32-core machine, with 148 to 188 workers at the peak and no faults.
All output was right. It shows none at this size, which leaves open one that needs 3,000 workers or a network.

| Figure | `a13d9d3`, before these changes | `a41b930` |
| --- | --- | --- |
| Within 5 s | 99.0, 100, 100% | 100, 100, 100% |
| Largest freshness | 6.0, 3.3, 3.0 s | 3.2, 3.0, 2.7 s |
| Longest pause | 1.18, 0.32, 0.36 s | 0.15, 0.15, 0.17 s |
| Saving (ideal 20.8%) | 14.1, 16.6, 17.3% | 16.2, 17.1, 14.9% |

## Not solved

A restore without spare slots read 2.0 GB in the third small run, as much as with eight survivors per subtask in the first.
So the gain of five is not established. One survivor could read a lost subtask and pass its key groups on, or the
coordinator could take back a released node. With spare nodes, that run's first restore took 3.3 s instead of 7.6 s.
