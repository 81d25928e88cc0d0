# The outage of a wide job after a lost node

## Question for many machines

Written before the cluster was started. At 3,000 subtasks and 2.7 GB, the first checkpoint after a destroyed machine took 15.7 s.
One machine cannot run enough workers to show why. A third of that job, traced in every process, should tell whether the
`Deploy`, the workers' plans, their connections or the store's requests take the time, with a spare node and without one.

All runs are in `wide-day-runs.md`. Figures here are measured once, on VMs of 8 cores with 47 waiting workers each, at a
utilization of 0.88, unless marked.

## The cause

Seconds after the coordinator's verdict, with 984 workers and 0.9 GB:

| Phase ends | Limit | a741d73, spare node | a741d73, no spare | Survivors with shared reads |
| --- | --- | --- | --- | --- |
| Placement and balancing | 0.1, in Python | 0.02 | 0.14 | 0.07 |
| Attempt committed, workers listen | One write and a round trip: 0.1 more | 1.26 | 0.42 | 0.16 |
| Last `Deploy` applied | 10 ms for each of 6 workers per core | 3.31 | Not traced | 0.78 |
| Last read of the store | 306 requests, 41 MB | 3.46 | **Failed after 33** | 1.48 |
| First commit | 8 stages of 0.04 s | 4.10 | **40.9** | 2.40 |

**Without a spare, the store's requests took the time.** Each lost subtask went to up to 33 survivors, and each of them read all of
its 8 to 20 segments. The store's hosts were saturated for 20 s. The day that cost 15.7 s had no spare either: the pool held none
where nodes start at once, although a coordinator cannot use a released node. That day's power loss was not traced, and presumably
had the same cause. A distributed MinIO made it worse, since its servers sent each other about ten times the requested bytes. The last column has
independent servers and epochs of 0.1 s, so it does not isolate one change.

**With a spare, new processes took it:** 0.43 s of CPU time each, mostly page faults and TLS, and 47 at once on 8 cores.

The wrong guess was the `Deploy`. It matters at 626 nodes, but at 21 it took 0.2 s.

## Changes

| Change | Gain alone |
| --- | --- |
| Shared reads: one receiver downloads a lost subtask's small segments and serves the others | 351 requests instead of about 10,000 (calculated from receivers and segments) |
| Survivors or a spare, by estimated lag, instead of a threshold of 128 MiB | In 40 losses of the simulated largest job at night, the most that one node restores fell from 15.2 to 1.8 GB, and the 90th percentile from 6.5 to 1.0 GB. The busiest worker's load rose from 0.96 to at most 1.00, until the migration |
| Delta `Deploy` | 26 MB instead of 272 MB for 626 nodes. A worker needs 2 ms more to apply it |
| Key group lists are packed and matched once for equal lists | The coordinator's CPU time for that rollback: 0.3 to 0.4 s instead of 0.6 to 0.7 s. For a takeover: 0.9 to 2.8 s instead of 2.0 to 6.0 s |
| A standby follows the log of a large shard | A takeover applies about 4 entries, in 0.09 s |
| A silent peer's host is probed | A lost coordinator host is replaced after 1 s instead of 3 s (calculated from the timeouts) |
| A recovery keeps the survivors' shares, and uses measured loads instead of reservations | Not measured alone |

The coordinator's figures are from a real `CoordinatorCore` with model agents, 2,502 workers and 138,000 segments.

A second rollback in that first run was a false verdict. A worker reported a failure of attempt 4 after attempt 5 had adopted it, and the next rescale's
reservation replaced it. Now only a new attempt does.

## Not built

| Option | Why not |
| --- | --- |
| Omit the segments that a survivor keeps | They are 17 of the 26 MB, but they are also how a worker verifies its local state, and how its compaction starts over |
| Keep a survivor's plan | A whole `Deploy` takes a worker 10 ms at 3,000 subtasks, of which the plan is a quarter. Connections and state were already kept |
| Fewer receivers | With 8 per subtask, a worker at 0.88 gets 0.99 and never catches up |
| Idle workers on the spare node | They would save the 1.2 s until the workers listen, but not the 2 s after it |
| One survivor restores the subtask and hands it on | It needs the state in one process first, so it does not scale to large state |
| The first key group's owner serves a segment | Built first. Deltas list different key groups, so receivers opened 4,200 connections. The owner with the lowest hash is nearly always the same worker |
| Share all segments up to 4 MiB | Built first. For a subtask with 3 million keys, one core would have relayed 32 MB. The limit is now 8 MiB in total |
| Resume attempts after a takeover | It needs retransmission between agents and coordinators, for one loss in 626 |

A takeover still starts the pacer without its estimates, and was not run at this width on real machines.
