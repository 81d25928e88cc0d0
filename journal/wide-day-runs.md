# Days of up to 3,000 subtasks, and the runs on 60 machines

Does a wide job stay fresh through a day and two lost nodes, at the utilization that the policy chooses for the largest job?
**It does not.** The outage is now short (`wide-outage.md`), but its backlog drains slowly. Each column or row below is one
measured run. The VMs share their hosts, and every run had other VMs, so none isolates a change.

## The day

It is `benchmarks.wide_job`, as in `docs/bench.md`: 24 hours in 540 s, 2.7 GB of state, and 40 waiting workers on each VM of 8
cores. Nodes start at once. One node loses power during a switch, and another is destroyed near the peak.

| | Goal | Full size, 1750eac | A third, 9c58267 | A third, 1750eac |
| --- | --- | --- | --- | --- |
| Stated utilization | | 0.90 | 0.90 | 0.80 |
| Machines; most subtasks | | 90; 3,569 | 27; 1,040 | 31; 1,042 |
| First commit after each verdict | | 3.7, 2.2 s | 3.3, 3.3 s | 5.0, 5.4 s |
| Highest lag of each fault | | 12.1, 8.9 s | 14.1, 8.8 s | 11.2, 9.8 s |
| Over the target for each fault | 15 s | **77, 35 s** | **41, 30 s** | **38, 25 s** |
| Fresh outside the faults | 99.9% | **89.6%** | **99.2%** | 100% |
| p99 outside the faults | 2.5 s | **7.0 s** | **4.9 s** | **3.6 s** |
| Fresh in total | | 70.0% | 85.3% | 87.5% |
| Saving; ideal saving | 90% of ideal | **23.6%**; 37.6% | **20.2%**; 36.2% | **27.3%**; 37.5% |
| Events whose output was verified | All | 61.5 million | 18.1 million | 18.1 million |

No run had a false failure verdict. The slower first commits of the last column were not traced.

### What remains

1. **At 0.90 the busiest workers are saturated.** With a mean busy fraction of 0.83 to 0.90 they were at 0.95 to 0.99, through
   up to 19% more records or a slower VM. Epochs then took 2.3 to 3 s, against a lag of 1 s with spare capacity. At full size the
   job was already over its target for 45 s before the first fault, on a rise of about 1% per second.
2. **The first rescale after a loss adds too little.** It begins 3 to 6 s after the verdict, lasts 6 to 8 s, and blocks the next.
   After the second fault at full size it only replaced the node, and no scale-up followed. After the first it added 66 subtasks,
   because its other nodes were not ready in that cycle; the other 643 came 9 s later.
3. **A drain is planned to take 25 s** (`DRAIN_FACTOR` times the slack), which alone exceeds the goal.
4. **The drain's capacity is kept too long.** The job had 89 nodes from 210 to 300 s, where 75 carry the peak. After the second
   fault it kept 75 for 45 s while the traffic fell.
5. With 3,560 workers at a mean of 0.79, epochs still took 3.7 s. The coordinator used up to 1.14 cores in this run, and one VM
   ran at 0.8. The cause was not found.

The simulator predicted 5 s over the target for the fault that took 77 s.

### Earlier runs, and what they led to

| Run | Result | Cause | Change |
| --- | --- | --- | --- |
| A third at 0.88, 1dc8650 with the new reconciler, no faults | 93.6% fresh; p99 6.5 s; saved 30.4% of 36.4%; output verified | Estimates of key-group loads followed noise, so each rebalance added imbalance. Small subtasks shared workers | Loads are regressed on size: in a replay the busiest subtask had 1.03 to 1.08 times the mean instead of 1.29. Raw counts gave 1.09. Each subtask counts a fixed load of 8% |
| Full size at 0.90, 2f48185, 82 machines | **Stopped at 410 s**, 55 s behind with 2,224 subtasks; output not verified. First commits after 4.0 and 3.0 s | While a job was late, every summary changed its last rescale's `lag_window_s`. That discarded any move whose planning spanned a summary, and the loop backed off and released the new nodes. In a replay a cycle took 2 to 4 s | Only a rescale's ID and outcome count as changes. An interim move tries 3 placements instead of 12 |
| The same | Each scale-up had a second step of 5 to 6 s | The fixed duration of a wide rescale was learned as a slow transfer | No steps below 16 MiB per worker |
| The same | One node used 7 cores during each recovery | It ran the lowest owner of every group, and so served all shared reads | The server is chosen by rendezvous hashing. Not measured alone |
| A third, 9c58267 | The first rescale after a loss ignored the backlog | An attempt's first sample has no interval | Its backlog counts: 706 subtasks instead of 591 in a replay |
| The same | 587 subtasks stayed on 20 nodes | Presumably the same learned slowdown: a replay without it used 15 | It is not learned from small state |

## 60 machines of 2 cores

**Both scenarios did worse than in `wide-runs.md`, and miss their limits.** All output was verified.

| `wide-day` | Fresh | p99 | Node seconds | Longest rescale |
| --- | --- | --- | --- | --- |
| Limit | 99.9% | 2.2 s | 9,800 | 5 s |
| Previous release | 100% | 3.65 s | 10,710 | 7.2 s |
| 1dc8650 with the new reconciler | 92.7% | 8.06 s | 10,643 | 32 s: 340 MiB into one busy worker |
| 1750eac | 98.4% | 5.06 s | 10,641 | 6.0 s |

The last run was late for 5.6 s, on the morning's rise. A migration of 4.8 s came just before the scale-up.

| `wide-steady` | Over 5 s | Of that, the destroyed machine | Maximum | Peak nodes |
| --- | --- | --- | --- | --- |
| Limit | 30 s | 15 s | | 55 |
| Previous release | 10.4 s | | | 51 |
| 3e1ca17 | 29.6 s | 0 s | 7.5 s | 51 |
| 1750eac | 58.3 s | 0.5 s | 8.8 s | 54 |

In the last run a node was slowed at about 65 s and left by 79 s, after two migrations that only shed load. The job then stayed
8 s behind on 48 nodes until a scale-up at 103 s. It made 23 migrations in 300 s, as at least nine other VMs were measured at
0.64 to 0.92 of normal speed.

The policy expects a job at 0.75 to drain with a quarter of its arrival rate. These VMs read 45,000 events/s on 48 nodes, which is
the arrival rate, and about 49,000 on 50. Two new nodes were ready at 77 and 85 s, and stayed unused until 103 s.

**One change was tried and not kept.** A job on 20 or more nodes waited up to 5 s for the verdict on a node with a slow sample, and
its interim scale-up could fill workers to the overload limit. With the faults at 74 and 264 s, it was **111 s** over the target, at
most 9.9 s behind, and on at most 55 nodes; its output was verified. A migration still preceded the verdict, which took 10 s. The
spare node had gone to a mild overload 2 s before the fault, and new nodes were requested only 21 and 30 s after it. The
simulator shows no lateness with or without the change, even with eight slightly slow nodes.

Not tried: keep the spare for faults, request its replacement when it is taken, and size a drain by the measured throughput.
