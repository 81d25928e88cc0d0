# Requesting nodes for the backlog that a job will have

All figures are simulated unless marked as measured. Machines start in 60 s, and the utilization is 0.9, unless a scenario says otherwise.

## Problem

With [a capacity target](capacity-target.md), a job that lost a zone was still late for twice the least time. Its timeline:

| Phase | Time | Cause |
| --- | --- | --- |
| First request | 0 s | Only the replacements |
| Further requests | 10 to 60 s | The policy sizes for today's backlog, which grows. So requests trickle, and each node comes a start-up later |
| Nodes arrive | 60 to 115 s | The lag falls only from 70 s on. Five nodes came after they were of use |
| Drain | 45 s | It was planned for 25 s, on nodes of which half had not started |

## Design

- **A claim forecasts the backlog** for the time at which a node requested now would be ready: the lag, plus the load that the job's ready slots leave,
  less what free slots and earlier requests will process. The last term makes a constant overload request once.
- **While its nodes start, that forecast also limits the policy's requests** for a backlog. Without starting nodes it does not, so a wrong model cannot starve a job.
- **The policy uses those nodes.** After half a lead time it plans the drain for three rescales instead of 25 s.
- **A backfill's size follows the square root of its lag.** *r* times the steady size idles for *r* lead times and is late for lag / *r*.
  At the price of [holds](priced-holds.md), the optimum is 3 √(lag / lead time). The job gets 40% of that, so that one that is late for another reason stays at three times.

| Seconds late; node seconds | Fivefold step | Zone of a job on 12 nodes | Six losses |
| --- | --- | --- | --- |
| Before | 120; 3,340 | 100; 4,930 | 122; 7,810 |
| The forecast alone | 115; 3,480 | 82; 6,130 | 122; 7,810 |
| And every drain planned for 12.5 s | 94; 4,040 | 74; 5,590 | 104; 7,170 |
| And for 7.5 s | 88; 4,020 | 70; 6,300 | 90; 7,660 |
| Three rescales, after half a lead time | 89; 4,050 | 74; 5,960 | 110; 7,870. Three other seeds: 94 to 101, against 128 to 133 |
| **And the claim multiplies the size for the rest of the rise** | 84; 4,000 | The same | The same |

`long-backfill` fell from 14,289 s late to 1,452 s, for 2% more node time. `zone-outage` pools 98.7% instead of 98.2%.

It costs node time where a surge ends before the nodes have started: 1.6% of six hours in `one-spike`, and 7% in `old-peaks`, with equal lateness.

## On real processes

Measured three times on 10 cores each, before the last row above, with etcd, MinIO and all output right. The runs ended 137 s after the first fault.

| Case | Seconds late | Target | Before, on 5 saturated cores | Where the time goes |
| --- | --- | --- | --- | --- |
| Zone | 111, 103, 92 | 109 | 132 | 8 s until a new controller requests 14 nodes, 61 s of start-up, two rescales, and 25 s of drain |
| Step | 106, 111, 91 | 83.5 | 95 | The job had 2 nodes. The target and the earlier run had 4; with 2, the least time is 68 s instead of 49 s. Requests followed the ramp for 30 s |
| Six losses | Over 133, in all three | 68.5 | 174 | The lag grew by 0.25 s a second where the slots predict 0.08, so the forecast was low. The job was late from the first loss on |

For the losses, the next step is a forecast from the measured shortfall. It changes nothing in the simulator, and could overreact to slow nodes, so it needs real runs.

## Moves while nodes start

The largest job, on 306 nodes at a stated 0.9, was late for 294 s after losing four. Three causes:

| Cause | Change |
| --- | --- |
| A scale-up that waited for nodes blocked the later steps of the previous one. 200 nodes had a fifth of their shares for a minute | Steps continue, unless a scale-up by 10% or more replaces them |
| It also blocked the rebalance that it contained | The rebalance is applied meanwhile, once. Repeated ones moved nothing, and the skew that they left counted as permanent: 557 nodes instead of 491 |
| A move onto 6 nodes took 58 s, during which 90 arrived | A small move waits if that gives more slot seconds |

It is now late for 252 to 271 s on 444 to 491 nodes (three seeds), against 294 s on 581, and 164 s on 461 with release 0.5. That job falls behind from its start, and 0.5
happened to keep the nodes that it requested after 4 s. A loss after 700 s gave 33 s on 388 nodes, against 8 s on 392; a variant that had shrunk to 321 nodes by then was late for 339 s.
What remains: a new node loads 6 GB for a minute, and the survivors that bear the lost load are relieved only by the last step.

## Large state on a steep rise

A node adds capacity at the speed of its link. `large-state-morning` has 600 GB and rises by 0.17% a second, so ten links must load at once only to keep up.
Its first scale-up added four subtasks, took 484 s, and blocked the policy.

| Version | Seconds late | Peak nodes |
| --- | --- | --- |
| Before | 680 | 46 |
| Every long scale-up in steps | 1,190 | 65 |
| And partly loaded workers count as idle, a small scale-up does not restart the steps, and the size covers the slope that the headroom does not | 514 | 36 |
| **And the policy measures between steps, and the size covers the whole slope** | 0; two other seeds 0 and 130 | 34 |

Steps alone were worse: each new scale-up began again with a tiny first step, so the state never moved.

## Backlogs in a full cluster

36 jobs stall for 63 s in a cluster of 9 nodes, with or without losing six of them. The least is about 200 s. Reservations for backlogs made nodes look
overloaded, which counted as a shortage, which denied all backlogs for 12 minutes. Two nodes were released meanwhile.
Now only steady load can be short, and a shortage is remembered for as long as shortages have recurred. The worst job is late for 254 and 376 s instead of 406 and 538 s.
In `backfill-neighbors` the live jobs stay fresh, but the backfill changes direction 16 times, counted by operator, where it did not before.

## A hot partition

The policy assumed equal partitions, so it scaled down to a size that the hot one did not fit, and back. Balancing also left that partition on a subtask whose share had
fallen to a third of it. With both fixed, six seeds of `hot-partition` have no reversal and no lateness. Three seeds had up to 7 reversals and 110 s.

## Weekly rises

Two weeks of 10-minute bins would take 70 KB a source. Only the bins that nothing else predicted are kept, at most 96. One week as evidence would buy capacity a week
after each incident, so a rise must occur in two of three. `weekly-event` is fresh from its third event on.

## What failed

- A fast drain for every backlog took 2.7 times the size for one that the headroom had mostly cleared by the time that the nodes came, and held them for 11 minutes.
- A drain planned for three rescales without the limit of 25 s left the largest job 457 s late, beside 200 idle nodes.
- Any move that waits for more nodes can wait for as long as they trickle in. Only small moves do.
- Extrapolating a wave of losses gained 1 to 10 s on the six losses. Removed. The least time for that case assumes that three times the load is requested at the first loss, when the job is still fresh.
- The forecast trusted the cost of a throttled sink, which rises with each subtask, and requested 700 nodes for a job on 13. It now waits while a limit is suspected.
- Giving stateless shares to running workers only in the last step changed one of three seeds, for the worse.
- Evaluating jobs during a planning cycle was not built. Both need the GIL, and only the next cycle applies a decision, so no action would come sooner.

## Migrations between two scale-ups

`fleet-spikes` failed its limit of 86.4 s after 1dd458de, which changed only the tolerance of small reservations, and so the placements at the spikes.
The trace showed an older fault. A spike takes two scale-ups, and the reservations grow between them. The overload observer then migrated the job,
and the policy could not rescale until that move had ended. Simulated, one run each, since the scenario is deterministic:

| Variant | Worst job late | Maximum lag | Node seconds |
| --- | --- | --- | --- |
| Before | 90 s | 15.6 s | 2,423,820 |
| The old tolerance | 60 s | | 2,412,690 |
| No move for an overloaded worker while the policy measures a new size | 90 s | 12.9 s | 2,410,120 |
| No eviction from an overloaded node during that time | 70 s | 12.3 s | 2,406,100 |
| **Both (chosen)** | 40 s | 11.8 s | 2,405,020 |

Also holding every job with a utilization over 1 gave the same figures, and would strand a job that cannot grow.
