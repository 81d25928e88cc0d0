# Evaluating jobs during a planning cycle, and a controller with 10,000 jobs

Times are measured on a 32-core machine that other work kept busy. The same cycle took 0.8 and 1.2 CPU seconds in two runs there.
This continues [linear placement](linear-placement.md) and [the controller's scale](controller-scale.md).

## Problem

Planning ran in a thread, but under the lock that evaluations need, so no job got a decision during a wide job's search. The longest cycle for 10,000 jobs took 1.2 s.
With real roles and 10,000 jobs waiting for their start, a cycle took 2 to 2.8 s of wall time and was followed by a pause of 3 s. Jobs started at 57 a second, and were submitted at 66.

## Options for the lock

| Option | Verdict |
| --- | --- |
| Evaluate without the lock | Not built. Evaluations change sets that the cycle iterates over |
| Search a wide job on a copy of the ledger, across cycles | Not built. Each of eight callers would need a third outcome, and the result would have to be validated again |
| Defer an evaluation's effects on shared state | Not built. The node speeds that it updates are an input of the same decision |
| **Suspend the thread at yield points, and evaluate there** | Kept |

The yield points are before each search, after each candidate, and between two jobs' footprints. Evaluations that arrive while the thread runs are queued. A suspension lasts at most 50 ms,
and planning then runs for at least as long. A job is deferred until the cycle has been applied if the cycle resizes it or has searched for it, or if its view would change.
Those jobs could not have acted on a new decision. Evaluations read the workers per slot as of the last cycle, since the ledger is tentative during one.

A decision made during a cycle is placed by the next one. So a wide job's search still delays another job's *move* by the rest of that cycle.

The simulator does not yield. With a random half of its evaluations moved to yield points, `zone-outage` was 42 s late instead of 67, and a surge of 46 jobs in a full cluster 211 s instead of 199, without an error (simulated, one seed each).

## The cycle's CPU time

The real planning code, with a simulated engine. The last column is the longest time between two yield points, which an evaluation can wait.

| Longest cycle, CPU seconds | Before | Now | Longest wait |
| --- | --- | --- | --- |
| A surge of 10,000 jobs on 2,000 nodes | 1.2 | 0.86; 0.78 | 0.11 |
| A surge of 1,000 jobs in a full cluster | 0.8 | 0.9 | |
| The largest job loses 5% of its nodes | 0.34 | 0.33 to 0.38 | 0.13 |
| The same on 172 uneven nodes of 20 slots | 0.8 to 1.2 | 0.70 to 0.73 | Up to 0.37 |

| Change | Gain |
| --- | --- |
| A cycle enters at most 2,500 jobs' new measurements in the ledger, and those of the jobs that it resizes | The footprints take 0.15 s instead of 0.3 to 0.4 s |
| The sums over all nodes count towards the search budget | Up to 0.1 s; not measured alone |
| The measurement uses the controller's garbage collection threshold | None in the product. With Python's default, full collections added up to 0.36 s, and two cycles took 1.1 s |
| An insertion computes each sum once, and ranks 16-bit keys | 0.80 to 0.70 s on uneven nodes, in consecutive runs with identical plans |

## Real roles with stub workers

`python -m benchmarks.control_plane --job-size small`, with etcd and a directory store: 4,000 jobs on 5 cores, and 10,000 on 11. Each column is one run.
The first had 16 cores and reached its time limit while the jobs started. The first two ran under a sampling profiler.

| | Before | Bounded cycles | Also prompt requests |
| --- | --- | --- | --- |
| 4,000: submissions a second, before any node has joined | | 108 | 124 |
| The same for 400 more, which start beside the running ones | | 72 | **69** |
| 4,000: the controller's cores | | 0.38 | 0.36 |
| 4,000 at half speed: lost leases; the longest dashboard refresh | | 0; 0.49 s | 0; 0.23 s |
| 10,000: submissions a second, before any node has joined | 66 | 96 | 105 |
| The same for 1,000 more | | 34 | **43** |
| 10,000: starts a second | 57 | 93 | 93 |
| 10,000: the controller's cores, 10 to 30 s after the last start | | 0.92 | 0.83 |
| 10,000: the longest time without an evaluation; dashboard refresh | | 21 s; 0.62 s | 21 s; 0.33 s |
| 10,000 at half speed: lost leases; the longest time without an evaluation | | | 0; 34 s |

No run lost its lease. The changes within each step were measured only together:

- **Bounded cycles.** Without quotas or several priorities, a waiting job is admitted once instead of in each cycle. The pause after a cycle follows the thread's CPU time, not the wall time, which
  a busy event loop had tripled. A summary no longer scans 30 transit times, which took 5% of the profile, and a new job's record is written without a third read.
- **Prompt requests.** Long loops yield after 2 ms instead of 10, `apply` sends 16 requests at once instead of 8, and the cluster's status visits only the jobs with holds (8% of the profile).

## What stands in the way

- **100 submissions a second beside a running fleet.** Submitting and starting a job costs the controller about 9 ms (calculated from the rates and its spare CPU time), and it has one core. The profile is flat:
  two HTTP requests, four etcd requests, five store requests, a placement, its view updates and four logged decisions. The running jobs' evaluations take a third. It needs a bulk endpoint, or evaluations in other processes.
- **Cycles that apply thousands of changes.** While 10,000 jobs start, a cycle takes up to 3.9 s of wall time, and a new leader's first one at 4,400 jobs 5.1 s. The saturated event loop loads the views and
  applies the plan in slices. Evaluations and requests continue, but other moves wait.
- A failover at 10,000 jobs was not measured: the runs reached their time limit before it.
