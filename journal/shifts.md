# Shifts: load follows machine speed

**Result: shifts keep the output right, but gain far less than their model predicts, and no target is met.** A tenth of the largest job nearly holds its input
on 95 machines, 11 to 35 s behind. Borrowers wait for lent values, which the model omits. Figures are measured, in one run, unless they are marked.
[The critical path](critical-path.md) later showed another cause, and has the current rules.

## The problem

Every stage waits for its slowest worker, and [the slowest machine changes within seconds](full-size-baseline.md). A rescale takes 7 to 41 s,
since it copies state, so it arrives after the slow period has ended.

## The options

| Option | Outcome |
| --- | --- |
| A deeper window of epochs | No gain: 152,000 against 149,000 events/s below, and a path of 5.7 s instead of 3.4 s |
| A: move a key group's rows, and read its values from the owner on demand | Built. Its time follows the number of keys, not their bytes |
| B: keep a warm copy on a second worker | Not built. A approximates it: a borrower keeps what it has read, and is preferred for the next loan |
| Log each shift as an assignment | Not built. A segment names its key groups, whoever wrote it, so the log needs no change if a rollback ends all loans |

Unlogged loans keep the stored formats, takeovers and restores as they were. The price is that a job starts each attempt unbalanced.

A loan begins and ends directly after a checkpoint, so one worker writes all changes of a key group between two checkpoints. A key group moves only from its
owner or back to it, so a value is at most one hop away. The planner predicts a worker's load from the key groups that it *will* hold, so it does not repeat a shift that is still in flight.

## The planner's rules (simulated)

`python -m benchmarks.shift_model` runs the real pacer and planner on `noisy-peak`'s speeds. It charges nothing for reads of values.

| Variant | Seconds behind |
| --- | --- |
| No shifts, 41 to 46 nodes | Median 23 to 38 |
| Shifts, 46 nodes | p99 about 3 |
| Shifts, 43 nodes | Median 2.2, p99 3.9 |
| Shifts, 41 nodes | Median 7. A narrow group with one slow node has too few other workers |
| Under a backlog, loads are scaled until the tightest group is full | p99 3.5, against 5.0 |
| An early checkpoint for an urgent shift | p99 3.4, against 3.9 |
| A margin of 0.1 over the level instead of 0.04 | Half the moves, and no later |
| Other averaging horizons, windows, or a lender that keeps up to 65% | No difference |

## On one machine

`noisy-peak` has 75,000 events/s, and values a tenth as large as the largest job's. All of these runs had the right output, and none was within 5 s after its warm-up.

| Run | Result |
| --- | --- |
| Default policy, an idle 32-core machine, three runs | At most 27, 27 and 29 s behind; 52 nodes, the maximum; 14 or 15 rescales and migrations each |
| 49 nodes without rescales, on 16 cores: shifts | 66,000 events/s; 30 s behind after 180 s |
| The same without shifts | 62,000 events/s; 35 s behind |

So rescales are not the only cause. Shifts moved 1,800 to 3,300 key groups a second, and workers waited for values 8 to 13% of their time, **as much as on many machines, although
these values are small and cross no tunnel**. A slow lender may simply answer slowly, or 16 cores may be too few. Measure the latency of single reads first, and add it to the model.

## On many machines

The question: with real CPU cost and real steal time, do shifts keep a tenth of the largest job within 5 s, and what do reads of lent values cost
over a tunnel? The job needs over 300 cores. Agents have 4 cores, of which their hosts took 0.2 to 0.3 on average and up to 2.1. The input is 150,000 events/s.

| Run | Events/s | Freshness |
| --- | --- | --- |
| 90de64f5, growing to 97 nodes | 122,000 | 99 s after 300 s |
| First version: unlimited reads, 2,000 key groups moved a second | 123,000 on 84 nodes; 88,000 on 97 | 55 s after 165 s |
| With limits on cold bytes and read waits; default policy, growing from 80 to 97 nodes | 125,000 in the last 77 s | 94 s after 237 s |
| The same code on 95 nodes, with all rescales refused | 145,000 over 675 s | 12 s after 90 s; 27 s after 675 s |
| One branch only (7% of the job, 41 nodes, quiet hosts), at a utilization of 0.65; of 0.84 | All input | p99 2.3 s; 4.2 s, with almost no shifts |

Only the fourth run was checked: the output of all 104,846,940 events was right, through about 600 moved key groups a second and a destroyed machine.
Its constants were changed while it ran, for about 50 s each. The hosts' steal time varied as much as the results, so **no difference below is significant**.

| Variant | Events/s |
| --- | --- |
| Defaults | 149,000 |
| No shifts, with 0.20 cores of steal time instead of 0.29 | 142,000 |
| No early checkpoints; then also a margin of 0.25 | 141,000; 151,000 |
| A window that stragglers do not shrink; then also 15 more epochs | 151,000; 152,000 |
| A quarter of the read limits | 146,000 |
| A lender keeps 65%, twice | 153,000; 145,000 |

### Where the time goes

Seconds until 50%, 90% and all of the machines had finished each stage, under a backlog, in the fourth run.

| Stage | Shifts | No shifts | Shifts, deeper window |
| --- | --- | --- | --- |
| Source and `parse` | 0.12 / 0.14 / 0.18 | 0.12 / 0.15 / 0.91 | 0.17 / 0.23 / 0.29 |
| `deduplicate` | 0.36 / 0.51 / 0.76 | 1.07 / 1.11 / 1.29 | 0.49 / 0.81 / 1.07 |
| `sessions` | 0.94 / 1.06 / 1.32 | 1.41 / 1.44 / 1.71 | 1.23 / 1.35 / 1.61 |
| `enrich` | 1.48 / 1.54 / 1.70 | 1.83 / 1.88 / 2.17 | 1.78 / 1.85 / 2.15 |
| `branch0_state0` | 1.92 / 2.18 / 2.33 | 2.29 / 2.31 / 2.36 | **2.91 / 3.61 / 3.94** |
| `branch0_state1` | 2.51 / 2.57 / 2.66 | 2.49 / 2.52 / 2.88 | 4.10 / 4.28 / 4.48 |
| `branch0_state2` | 2.82 / 2.88 / 2.94 | 3.05 / 3.10 / 3.23 | 4.66 / 4.76 / 4.83 |
| `branch0_state3` | 3.08 / 3.12 / 3.18 | 3.37 / 3.43 / 3.49 | 5.00 / 5.18 / 5.39 |
| **Commit** | **3.45** | **3.86** | **5.73** |
| Sum of the long tails | 1.09 | 2.12 | 1.73 |
| Limit: the sum of the median tasks | 0.92 | 0.89 | 0.94 |
| Workers' time outside tasks | 31% | 37% | 26% |
| Of that, waits for lent values: mean; worst worker | 8%; 21 to 34% | 0 | 5%; 20 to 25% |

The workers' time allows 214,000 events/s. Shifts halve the long tails, but the queues move from the slow workers to their borrowers.

### What stands in the way

1. **Borrowers wait for values.** The following explanation is calculated, and the runs on one machine show that it is not the whole cause. **A cold value can cost the lender as much as its record.** The tunnel takes about 10 ms per MB. `branch0_state0` has 7.2 KB and 62 µs per record, so a slow
   lender spends about 72 µs to avoid 62 (calculated). With a deeper window the queue gathers there, even at the *median* worker, whose task is as short as elsewhere.
   Keys repeat about every 17 s, so a loan is mostly cold for as long as a slow period lasts. The planner sees neither the lender's time for serving nor the link.
   The wrong guess was that a move whose *start* does not follow the state's bytes is enough. Such groups need option B, with copies that are loaded
   while the owner is fast, or else spare capacity, which is cheap for them since they have little CPU cost.
2. **A prefetch can stall commits.** While 27 GB loaded from 13 MinIO hosts, one with up to 0.9 of its 2 cores stolen, a checkpoint's records took 3.4 s, its last
   upload 17.6 s and its commit 32.7 s. Throughput was 46,000 events/s for 75 s. Probably the concurrent reads gather at the slowest host, and `ReadLimiter` never falls below its share.
3. **The policy rescales continuously.** The third run had four rescales in 237 s, of 30 to 109 s each. Two were migrations, although autoscaling was paused by then.
4. **A cold start costs 10 s of lag,** which a job without spare capacity never recovers.

A destroyed machine was detected 0.8 s after the last commit, and the next commit came after 4.9 s. The lag rose by 9 s in the remaining 24 s.

## The interim assignment

A scale-up first switches to an assignment whose added subtasks own nothing, which needs no transfer, and shifts then fill them. In the third run that switch
was committed 4 and 7 s after the two requests. **It is not shown to help**: the new workers waited up to 47 to 87% of their time for values, on links that their prefetch also used.

- The first version counted empty workers in the level, so overloaded workers waited for them: 68,000 to 79,000 events/s during a scale-up of the one-branch job. They now fill separately.
- With small state it delayed a prefetch of 2.6 s by 6.4 s, so it is used only from 128 MiB per added subtask.
- A failure between the two switches left the added subtasks empty for good. The controller now resumes the move.

## Bugs that the tests found

- A store that took back a loan and then lost its operator freed rows twice in a later rollback (23be25af).
- On a disk with under a quarter free, a commit dropped a retained copy that had been borrowed again, which lost state silently (68e29b37).
- Frequent shifts abandoned every compaction, and a borrower never purged tombstones (3281ca0e).

## Open

- A switch returns long loans at once, in memory. With 1.2 GB of changed values on nodes of 500 MiB, that exhausted a node, and the retry succeeded.
- Under a backlog, epochs are sized for the fast borrowers. If one of them becomes a hundred times slower, the next shift is 4 to 6 s away, and the job does not catch up.
- Not tried: keeping loans through a rollback, deciding a deep stage's shift when the epoch reaches it, and letting narrow groups share workers.
