# Keeping one controller responsive with thousands of jobs

## Problem

One Python process decodes a summary per job per second, runs each job's policy, plans placements,
serves the API and renews a 4 s lease. The targets are an evaluation of every job at least every
10 s, and `status` within 1 s, at 4,000 jobs on 1,000 nodes.

## Method

A real controller on SQLite faced a temporary script (not kept) that registered the nodes and sent
synthetic summaries of three-operator jobs over the real protocol. No rescale ever completed. Each
row is one run, sampled every 5 s, measured on an 8-core machine shared with other work. Its load
average varied from 6 to 58 between rows, so the differences are indicative only.

| Jobs / nodes | Variant | Load average | Controller CPU | Oldest evaluation | `status` |
| --- | --- | --- | --- | --- | --- |
| 4,000 / 1,000, every node overloaded | Planning in the event loop | 55 to 58 | 45 to 61% | 7.8 s | 0.35 to 3.70 s |
| The same | Planning in a thread, higher GC threshold, 1,000 instead of 600 evaluations/s | 11 to 31 | 51 to 105% | 5.5 s | 0.39 to 0.59 s |
| 4,000 / 1,000 | Final, but with the default GC threshold | about 10 | 56 to 75% | 5.0 s | 0.44 to 1.25 s |
| 4,000 / 1,000 | Final | about 10 | 38 to 59% | 4.4 s | 0.45 to 0.55 s |
| 10,000 / 2,500 | Final | about 6 | 86 to 105% | 5.6 s | 0.86 to 0.96 s |

At 10,000 jobs, a separately timed pair of the requests behind `status` once took 2.7 s.

## What was found

- The guess was that the policy would dominate. In a profile of the first row, receiving summaries
  took 37% of the samples, evaluation 20% and planning 15%. Each summary lives for a second, long
  enough to reach the garbage collector's oldest generation, so the threshold was raised to 100,000.
- Planning in the event loop failed when every node was overloaded. One cycle used 0.8 s of CPU. In
  an earlier run, at a load average of 72, the controller lost its lease, and then crashed on an
  archive write in flight. Planning now runs in a thread. An action for a job whose record changed
  meanwhile is dropped, so a request is still conditional on the record that it was decided on.
- Importing NumPy took 0.12 s of each `status`. Only the submission body needs it, so that type has
  its own module.

The next limit is one core, at about 10,000 jobs. Coordinators could send an unchanged job's summary
only as often as it is evaluated (every 4 to 5 s at that size); that was not tried.
