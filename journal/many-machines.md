# Many machines

## Question

Written before any cluster was started.

On one 32-core machine, the 40-operator graph at 600 subtasks used about 90 workers at 14% of a core each. At 3,000
subtasks that is about 65 cores, so the user's width does not fit on one machine. One machine also hides three things:

1. A commit waits for the slowest worker and the slowest upload. How does its latency grow with real nodes?
2. Prefetch shares a network with the exchange. What does a live rescale do to freshness there?
3. A destroyed node and a power loss close no connection. Does a wide job recover from them with correct output?

The smallest cluster that answers this holds about 440 workers at 16 to 32 for each 8-core node, a control node and a
store node. It grows in steps, from 600 subtasks on 6 nodes.

## Runs

All figures are measured unless marked, each in one run, on VMs with 8 vCPUs and 32 GiB. Runs that were plainly
failing were stopped without checking their output.

| Run | Result | Cause and change |
| --- | --- | --- |
| 611 subtasks on 92 workers and 6 nodes, 42,000 events/s | A migration's prefetch had not converged after 90 s, and freshness rose to 23 s | Small reads; see below |
| 3,011 subtasks on 462 workers and 33 nodes, 190,000 events/s | About 120,000 events/s; the slowest hosts were 90% busy | A chunk held about one record, and the fixed cost was 0.11 s per epoch. Epochs are now up to 0.5 s when stages share workers |
| The same on 396 slots, 150,000 events/s | Fell behind | A sizing mistake: the largest group alone needs about 450 slots |
| 3,011 subtasks on 3,011 workers, 100,000 events/s, costs × 14 | About 60,000 events/s, with the median worker half idle | The record limit followed each epoch's slowest worker; see below |
| The same with that fix, costs × 12 and the original share of the hottest key | Freshness at most 4.0 s | |
| A day in 360 s, from 2,525 subtasks | Switches of 5 to 11 s; epochs of 20 s after a scale-down; 46 s to restore after a power loss | Scattered key groups, and a record limit for the old size; see below |
| 3,011 subtasks on 444 workers, 150,000 events/s, all changes, target utilization 0.5 | Freshness at most 3.2 s | In the first try earlier runs' objects filled the store's disk: 40 s behind, with correct output |

The guess that 16 to 32 workers with seven subtasks each fit on 8 vCPUs was wrong. TLS, the tunnels and wider edges
raised a worker from 14% to 45% of a vCPU.

## Changes

**The busiest worker, not the slowest.** Among 3,000 workers the slowest of an epoch took 0.30 s against a median of
0.15 s, and was a different one each time. That adds latency but does not bound throughput. The limit now follows the
worker with the most work in about the last ten epochs. Costs and skew changed in the same run, so its gain alone is not
known. Under backlog a wide job also keeps 1.75 epochs per stage in flight instead of 1.25.

**Handover instead of small reads.** A new owner makes two or three requests for each segment of each old owner, and
every checkpoint adds a segment. With thousands of such pairs, one round takes longer than the checkpoints it covers.
A round of over 500 reads is now left to the switch if no worker moves more than 16 MB. The next migration, on 393
workers, took 3.8 s to prefetch and 7.3 s to switch. Larger state still takes the slow path.

**Runs of key groups.** Assigning the largest key group to the emptiest subtask gave nearly every moved key group its
own pair of workers, and so its own connection and requests. Light key groups now move in runs from one old owner.
Computed for 16,384 key groups:

| Subtasks | Pairs before | Pairs after | Largest load before, after |
| --- | --- | --- | --- |
| 100 → 125 | 1,867 | 136 | 1.012, 1.013 |
| 100 → 330 | 9,049 | 613 | 1.015, 1.015 |
| 400 → 90 | 10,265 | 448 | 1.002, 1.011 |
| 450 → 560 | 3,497 | 1,186 | 1.015, 1.015 |

Switches of scale-ups to over 1,000 subtasks went from 10 to 11 s to 6 to 8 s, though not for the same sizes. So the guess
that the pairs were the main cost of a switch was wrong. The remainder was not profiled.

**Smaller changes, none measured alone.** Workers connect to relay receivers and new owners during the prefetch. The
record limit shrinks with a large scale-down. A lost subtask that gets a slot of its own keeps its key groups. Agents
batch reports for 25 ms instead of 10 ms; across that change the coordinators went from 0.55 to 0.44 cores.

## The relay alone

The run on 444 workers, once with each value of `MIN_RELAYED_WORKER_COUNT`. The second was stopped without a check.

| Edges | Agents' hosts | TCP segments/s | First commit | Result |
| --- | --- | --- | --- | --- |
| Two hops (24) | 66 vCPUs | 0.78 M | 8 s | Kept up; a commit was at most 2.0 s behind |
| Direct (99999) | 97 vCPUs | 1.40 M | 24 s | Fell behind from the start, by about 20 s after 80 s |

In the direct run, and in the one on 396 slots, a migration for overloaded workers left the job on fewer workers (430 and
352). The cause was not examined.

## Answers

1. The slowest of 36 nodes' uploads, with the manifest, adds about 0.2 s to a commit. The slowest worker of each stage
   matters more: it nearly doubles an epoch's 1.1 s of median work. Hundreds of nodes were not run.
2. Prefetch is limited by the store's request rate, not by bandwidth. With the changes above a rescale pauses output for
   0.4 to 4.4 s, which a job with 4 s of steady freshness cannot hide.
3. Output stayed correct through a destroyed node and a power loss. Each cost about 34 s, against 46 s before the
   changes. Workers finished restoring at a steady rate over that time, which points to the one MinIO server and to
   segment chains that grew while back-to-back rescales suspended compaction. Recovery from steady load was not run.

`wide-rescale.md` and `restore-requests.md` continue from here, and correct some of these guesses.

## Questions for the second round

Written before the clusters were started. `deep-slow-node` passed on one 32-core machine, where all cores are equal and the
network is free.

1. Do measured node speeds stay stable on 60 machines that really differ, and does shedding still take seconds at that width?
2. What does a destroyed machine cost there, when its replacement takes 60 s?
3. Do rescales stay within 5 s with 210 GB of state on separate disks? One machine has neither the disks nor the memory limit.
4. Is the day at 3,000 subtasks fresh, once several store servers remove the store as a limit?
