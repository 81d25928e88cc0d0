# The first runs at 3,000 subtasks

These runs precede node speeds and levelled recovery. Each figure is measured, in a single run, after a 30 s warm-up, at the
size and on the hardware of b37c352's `docs/wide-job.md`. `wide-runs.md` has the later runs.

## Steady load

Commit `baeab90`.

| Figure, over 50 s | Result | Target |
| --- | --- | --- |
| Output of 17,930,520 events | Equal to a sequential run's | |
| Engine share of busy time | 9.0% | At most 15% |
| Freshness p50, p99.9 | 3.1, 4.2 s | p99.9 at most 5 s |
| Metrics in the summaries sent to the controller | Complete, at most 0.8 s old | Complete, at most 2 s old |
| Both coordinators, without the store's garbage collection | 0.26 cores | Under 0.5 |

Busy time excludes a worker's I/O thread and its waits for a core.

## A day with faults

A day compressed into 540 s, under the default policy, at commit `2ec2054` with a trace of each epoch added. One node lost
power at 240 s, and another was destroyed at 300 s. Each held about 47 workers. **The output was correct, but freshness
missed its target by far.**

| Figure | Result | Target |
| --- | --- | --- |
| Output of 58,263,522 events | Equal to a sequential run's | |
| Freshness within 5 s | **25%** of the time; **49%** outside the faults and their catch-up | 99.9% |
| Machine saving | 14.8% (ideal 37.0%) | |
| Both coordinators | 0.32 cores on average, and at most 0.44 over 20 samples, about 20 s | Under 0.5 |
| 14 rescales and 2 migrations | 5.9 to 10.9 s each. Median pause 0.5 s, longest 4.5 s. The power loss aborted a third migration | |
| Output gap after the power loss, with spare nodes | 5.7 s | |
| Output gap after the destroyed node, without spare nodes | **7.5 s**, of which 3 s is detection | 6 s |
| Metrics outside rescales | At most 2 s old, except while the destroyed node was undetected (3.2 s). One decision was deferred for incomplete metrics | 2 s |

| Time | Workers | Largest freshness | Cause of the excess |
| --- | --- | --- | --- |
| 30 to 110 s | Up to 1,623 | 4.9 s | |
| 110 to 210 s | Up to 3,048 | 12.5 s | Two hosts lost 4.2 and 2.7 of their 8 vCPUs. Their workers were the last to finish in 82% of all stages |
| 210 to 239 s | 3,048 | 14.1 s | The same, and the store began to stall |
| 239 to 504 s | Up to 3,431, the whole cluster | 53.7 s | The faults. Four hosts lost 2 to 4 vCPUs, and a third of the checkpoints waited 1 to 6 s for uploads. The backlog drained only when traffic fell |
| 504 to 540 s | Down to 695 | 4.7 s | |

The same command and faults at commit `baeab90`, on other hosts, gave 64% within 5 s, a largest freshness of 21 s, a saving
of 32% and 0.55 coordinator cores. That run did not record the steal time of all hosts, so the two do not show whether the
hosts or the code made the difference. On one machine, at about 180 workers and without faults, the newer code
[was no worse](wide-catch-up.md#both-versions-on-one-host).

### A small day

The replacement of CPU-starved nodes is newer than the run above, and **has not run at
full size**. It has run in a day of 320 s with an eighth of the rate and state, on up to 423 workers at the same density,
with both faults (commit `8123d0e`). The control and store hosts had 4 vCPUs. No host showed starvation during the rise,
so one agent's steal time was injected.

| Figure | Result |
| --- | --- |
| Output of 4,228,557 events | Equal to a sequential run's |
| Freshness within 5 s | 80% of the time; always outside the faults and their catch-up. At most 15.1 s |
| The starved node | Drained 10 s after the injection, and released after 20 s |
| Power loss | Output gap 3.9 s; within 5 s again 24 s later |
| Destroyed node | Output gap **10.8 s**; within 5 s again 32 s later |

## The limits at that time

1. **Slow nodes.** Each of the 8 stages waits for its slowest worker, and a node holds workers of nearly every stage. A node
   is replaced only for steal time, and only if another is available. Key groups are not balanced by a node's speed.
2. **One store server.** With uploads of about 110 MB/s, the one MinIO server took up to 2.6 s for a manifest. Its host's
   CPUs were not saturated, and the cause is unknown. A live rescale of 2 TB is unproven.
3. **A restore without spare slots.** Five survivors each read the segments of a lost subtask. In the small day they read
   2 GB for about 40 MB of state, which saturated the store for 5 s.
4. **The coordinator's segment catalog** grows with the workers: each checkpoint adds a segment for every stateful one. Epoch
   reports and metrics are merged per node.
