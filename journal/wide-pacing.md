# Pacing, messages and balance of a wide job

## Problem

The day of `wide-day-runs.md` saturated at a mean busy fraction of 0.86 to 0.88, below its stated 0.90. In its trace, the busiest
subtask of a group had 1.02 to 1.11 times the mean records, some workers waited for a core for 6 to 15% of the time, and the
pacer kept the busiest worker only about 90% busy under a backlog.

The question for many machines was where an epoch's latency and a worker's CPU time go. Two days traced every task.

## Pacing

Simulated with `experiments/wide_pacing.py`: the real pacer, 2,870 workers, one rollback and no added capacity. Means of three
seeds, at a busy fraction of about 0.88. The limit is in epoch lengths of the busiest worker's work.

| Design | Over the target | Epoch latency meanwhile |
| --- | --- | --- |
| Before: limit 0.9 under backlog, 34 epochs in flight, epochs of 0.2 s if the backlog persists | 52 s | 3.5 s |
| Without the longer epochs | 39 s | 2.6 s |
| And a constant limit of 1.1 | 33 s | 3.6 s |
| And 24 in flight | 29 s | 2.8 s |
| **Limit 1.25, 20 in flight** | 31 s | 2.6 s |
| The same without early epochs | 28 s | 2.6 s |
| Limit 1.4, 16 in flight, without early epochs | 28 s | 2.5 s |
| A pacer that knows the true capacity (one seed) | 26 to 31 s | 2.1 to 3.3 s |

A worker gets as few as 7 records per epoch, so the estimated rate is noisy, and a limit below the capacity idles every worker.
Above 1, only the window limits the rate. At a busy fraction of 0.84 all rows gave 14 to 19 s. A smaller window alone made it worse:
23 and 29 s instead of 17. We kept early epochs for shallow jobs, and 20 in flight for hosts that stall.

The epochs of 3.7 s at 3,560 workers coincided with three commits per second. A checkpoint costs the coordinator about 45 µs per
worker (estimated from a profile), so a catch-up now has at most one per 0.16 ms and worker. That cause is not confirmed.

## Messages

The fixed cost was higher than `epoch-cost.md` found without a network: 7 to 9 ms per worker and epoch, about half of it outside the
compute thread. Edges with fewer than 24 workers on one side were direct, and a node sent 30,000 TCP segments per second. A loss that
left a group with 23 workers opened 2,200 connections. Edges are now relayed from a harmonic mean of 8. The next run, on other
machines and with wider edges, took 5.8 to 6.6 ms. The compute thread's part is about the same.

## Balance

A key group's load is now its 20 s average, shrunk towards its 300 s average as far as chance explains the difference. For stable
Poisson traffic that at least halves the error (simulated). It was not measured alone on machines.

## Runs

Measured once each at a stated 0.85, with 40 waiting workers on each machine of 8 cores. **The full size was not run.**

| | Goal | e44c420, 600 subtasks | 78f796a, 1,080 subtasks |
| --- | --- | --- | --- |
| Over the target: power loss, destroyed node | 15 s | Not run, 39.9 s | 14.2, **18.2 s** |
| Highest lag | | 9.9 s | 6.6, 8.2 s |
| Fresh outside the faults | 99.9% | 93.9% | 100% |
| p99 outside the faults | 2.5 s | 6.8 s | **3.9 s** |
| Saving; ideal saving | 90% of ideal | 28.5%; 33.8% | **29.3%**; 35.7% |
| Events whose output was verified | All | 10.7 million | 18.1 million |

A profiler took two cores of one node when the first run became late, so its figures outside the fault are no fair baseline.
The power loss was not during a switch. The second run reached a mean busy fraction of 0.92, waits for a core included.

## Not solved

- Each loss wasted a rescale of about 5 s. One only replaced the node. The other had 931 of 1,080 subtasks, although the last
  requested node was ready 0.9 s later.
- The restore saturated three store servers of 4 cores for 2 s, and the first commit came 3.1 s after the verdict.
- An epoch takes 1.2 s at a busy fraction of 0.83, and 2 s or more from 0.88 and on the falling traffic. With the checkpoint
  interval of 1 s, that rules out a p99 of 2.5 s.
