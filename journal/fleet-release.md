# 4,000 jobs for release 0.6: where the time goes

Measured in one run (0c24bb5a): a day in 20 minutes after a warm-up of 60 s, with real CPU cost, on up to 36 VMs of 4 cores. The output of every job was checked, and all 662,346,832 events were right.
90de64f5's day took 8 minutes, which overstates the lag of its large jobs.

| | Measured | Target or limit | 90de64f5 |
| --- | --- | --- | --- |
| Mean nodes; saving against 33 | 15.1; 54% | 16; 76% with fully busy nodes | 24.4; 26% |
| Nodes at night; at the peak | 8; 24 | 4 at night | 19 at night |
| Cores of the workers at night; at the peak | 20; 68 | 16; 55: the jobs' own cost | 36; 76 |
| Cores of the agents; of the coordinators | 1.8 to 2.8; 1.7 to 2.2 | | |
| Freshness: typical; slowest 1% | 2.0 s; 3.8 s | | 1.0 s; 3.6 s |
| The worst job within 5 s | **97.8%**, and at most 9.4 s behind | 99.9% | 27% |
| Jobs below 99.9%; jobs that were ever late | **179**; 968 | 0 | 573 ever late |
| Controller | **0.42 to 0.65 cores**; no lost lease | Under 0.5 | One core; four lost leases |
| PUTs a second; their cost against the nodes' | 60.5; **38%** | 15% with all requests | 35 to 90%, calculated |
| Migrations; rescales; reversals | 4,397; 32; 2 | | 2,077 migrations; 14 reversals |

The store also served 153 LISTs and 145 GETs a second. Those include the benchmark's own reads of every job's log, so they are not priced here.

## Why the late ones were late

Only two jobs were late for over 2 s: a large one for 27 s, and a medium one for 8 s. The large job was late twice for about 12 s, on a saturated node and then through its scale-up.

Of 1,458 late episodes, 1,378 were on three nodes, whose cores were 90 to 99% busy. Their hosts took up to 24%. An average episode lasted 0.5 s, and at its peak the checkpoint had taken 3.7 s.

## What stands in the way

1. **A small job has about 0.8 s of slack,** since it commits every 3 s to save CPU and requests. When a node with 300 jobs saturates, all of them are late at once, and the first move comes seconds later.
   A day of 20 minutes allows each job only 1.2 s.
2. **The PUTs presumably follow the migrations:** 29 a second in a night minute with a constant number of nodes, and up to 102 in others. The controller's load was lowest in that minute too.
   The day is compressed 72 times, so a real one has far fewer a second. The calculated floor without any is [17%](mass-restarts.md).
