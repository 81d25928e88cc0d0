# A policy that chooses its own headroom

## Problem

With a fixed utilization of 0.75, nodes idled for a quarter of their time, and spikes still lagged, because a scale-up waits
minutes for a node. The best fixed target ranged from 0.15 to 0.85 between traces. The policy had eight scale-up triggers,
some fitted to compressed time.

Figures are simulated, with one seed, unless marked as measured.

## Design

The policy is estimate, size, damp and constrain. One comparison triggers a scale-up: a required load against the top of
the band. Schedules, backlogs, windows, returning load and probes are all loads.

| `autoscaler/`, without flink-rules | Before | After |
| --- | --- | --- |
| Named numeric constants | 103 | 51 |
| Inline numbers other than 0, 1 and 2 | 59 | 29 |
| Inline numbers other than 0 and 1 | 103 | 83 |
| Lines | 2,655 | 2,621 |

About half of the inline 2s are arithmetic (squares, midpoints). The others are tuning choices ("twice", "half"), so by
that count the goal of under half is missed.

One adaptive regression replaced two Kalman filters, a step detector and their compression exponent. It extends a line into
the past until a sample is an outlier, so the noise chooses the time constant.

## Results

`rule-based` is the earlier policy on today's scheduler (`experiments/rule_based_policy/`). Rows marked * are the earlier release.

| Scenario | Earlier: node seconds, within target | Chosen | Limit |
| --- | --- | --- | --- |
| `largest-job-auto` | 33.1 M, 99.99% * | 28.05 M, 99.91% | 28.4 M |
| `fleet-spikes` | 2.58 M, 99.27% * | 2.448 M, 99.95% | 2.55 M |
| `live-event` | 462,405, 100% | 470,745, 100% | 515,000 |
| `outage-trace` | 13.1 M, 99.94% * | 12.45 M, 100% | 12.5 M |
| `volatile-trace` | 3.8 M, 86.8% * | 7.15 M, 99.98% | 9 M |
| `periodic-producer` | 77,925, 86.87% | 88,200, 100% | 88,200 |
| `window-bursts` | 1.246 M, 100%, 2 reversals | 1.077 M, 100% | 1.2 M |
| `hourly-window` | 469,210, 100% | 40,725, 100% | 75,250 |

`largest-job-auto` spends its budget on the loss of three nodes: 17 to 78 s in four versions, depending on where in the
band the loss finds the job.

Measured on a busy 8-core machine, one run each: `repeated-spike` (20 jobs, 90 s node start-up) was at most 1.9 s behind
in its second and third spike. A rate that tripled at once was on free slots after 5.9 s, in one rescale, at most 4.2 s behind.
Three of those seconds tell a step from a backlog that was appended at once.

### Against flink-rules on fleet-spikes

The goal was half the node time of the best setting that keeps every job 99.9% fresh. It is missed: 57%. All nine settings
tried (`experiments/flink_rules_grid.py`), with live rescales and the cluster's spare node:

| Target | Window, band, scale-down interval | Node seconds | Worst job |
| --- | --- | --- | --- |
| 0.3 | 30 s, 0.05, 900 s | 6.51 M | 100% |
| 0.3 | 300 s, 0.1, 3,600 s | 6.26 M | 100% |
| 0.35 | 30 s, 0.05, 900 s | 5.59 M | 99.87% |
| 0.35 | 30 s, 0.1, 7,200 s | 5.35 M | 99.87% |
| 0.4 | 30 s, 0.05, 900 s | 4.88 M | 99.84% |
| 0.4 | 30 s, 0.1, 7,200 s | 4.78 M | 99.70% |
| **0.45** | 30 s, 0.1, 7,200 s | **4.31 M** | 100% |
| 0.5 | 30 s, 0.05, 900 s | 3.95 M | 99.66% |
| 0.5 | 30 s, 0.1, 7,200 s | 3.83 M | 99.54% |

Both neighbours of the best row fail, so it may depend on the seed; we did not check. Against the next fresh row the
ratio is 39%. Fully busy nodes need 1.88 M, so half of 4.31 M would take a utilization of 0.87, spare slots included.

## Ablations

`python -m experiments.policy_ablation SCENARIO:VARIANT`. Each cell is node seconds, the share within the target, and rescales.
"Day 5" is one day of a trace, from second 443,200, which contains its outage. Pairs ran at the same or an adjacent commit.

| Rule removed | Scenario | With it | Without it |
| --- | --- | --- | --- |
| Spare pool | `repeated-spike`, 1 slot per node | 14,432, 100% | 10,967, 84.90% |
| Initial caution | `live-event` | 470,745, 100% | 462,085, 99.91% |
| Recurring bursts | `periodic-producer` | 88,200, 100%, 1 | 227,625, 100%, 31 |
| Outage hold | `outage-trace`, day 5 | 1.198 M, 100% | 1.261 M, 99.84% |
| Fixed cost | `outage-trace`, day 5 | 1.198 M, 100%, 30 | 1.276 M, 100%, 51 |
| Margin for wandering | `outage-trace` | 12.45 M, 18 reversals | 12.51 M, 55 reversals |
| Window bursts | `hourly-window` | 40,725, 100% | 43,000, 96.72% |
| Backlog capacity | `backlog` | 1,856, 91.26% | 1,680, 53.17% |
| External limit | `slow-sink` | 3,831, 76.58% | 5,765, 50.22% |
| Skew | `hot-key` | 2,948, 72.58% | 3,216, 58.05% |
| Confidence bounds | `live-event` | 14 rescales | 30, and a reversal |
| Band | `ingress-trace`, day 5 | 2.287 M, 38 | 2.421 M, 59, 4 reversals |
| Reversal guard | the same | no reversal | 4 reversals |
| Scale-down delay | the same | 38 rescales | 2.046 M, 215 |
| Cost of undone scale-downs | the same | 38 rescales | 2.122 M, 51 |
| Trend | `ramp` | 6,091, at most 2.1 s | 5,682, at most 3.3 s |
| Lead on the trend | `day` | 3,203, 17 | 3,168, 21 |
| Contention | `premiere` | 474,280, 6 | 484,825, 11 |
| Daily pattern | `ingress-trace`, day 5 | 2.287 M, 100% | 2.266 M, 100% |

Removing one of the last four fails no scenario. Three stay because tests of earlier promises need them: nodes that take
180 s, convergence in three rescales, and a step at the same time each day. The lead stays for its four rescales a day. The
limits for forecast error and spent budget, and hidden waits, have unit tests but no ablation.

## What failed

- **Independent damping.** `ingress-trace` took 506 rescales (limit 360), since scale-downs at local dips were undone. Dividing
  the saving by (1 + undone)² gave 327, for 5% more node time.
- **Extrapolating the fitted slope.** Among thousands of evaluations, noise produces a short, steep line. A scale-up now needs the
  lower bounds of level and slope, and an outlier must miss the mean as well as the line.
- **Window bursts without reservations.** Idle subtasks were packed together, and their bursts added up. Three of 48 random
  scenarios were fresh for 32 to 85% of the time; with reservations, 99.6% or more. It costs up to 12 points of saving there.
- **Reserving future load while nodes start.** The scheduler levelled the running job by load that did not exist yet
  (`hourly-window` 99.4%).
- **A pool that included the capacity requested for a backlog.** It grew only after a miss (`fleet-spikes` 99.80%, and then 16
  slots). It now adds the backlog that a rise of that relative size will cause.
- **Releasing spares as soon as the target fell.** The target falls while a spike takes its slots, so a ready node was released
  seconds before it was needed.
- **A soft split between fixed cost and cost per record.** In an outage, noise in the idle busy time leaked into the cost per
  record, which the held rate multiplied: 14 rescales without traffic.
- **A second scale-up without new measurements**, with the simulator delivering the step in which a rescale switched. A spike
  still cost 40 s in a shortened fleet, and the Flink backend rescaled twice, so both were reverted. A full run that finished
  later did gain (99.98% against 99.95%).
- **A permanent prior of 40 MB/s for loading state** cost `day-cpu` 5.5%. It applies until five rescales are measured.

The simulator evaluated each of 171 jobs every 30 s, where a controller does so every second. It now evaluates busy jobs more
often, and those with a backlog in every cycle. The earlier figure for `fleet-spikes` predates this, so it overstates the gain
in freshness.

## Random scenarios

`python -m benchmarks.random_incidents --seeds 0 48`, before the last changes to the pool. We examined these seeds while
developing, so they are not held out.

| Traffic | Fresh for 99.9% | Worst |
| --- | --- | --- |
| Outages | 8 of 8 | 100% |
| Periodic | 8 of 8 | 100% |
| Wandering | 7 of 8 | 99.70% |
| Ramps | 6 of 8 | 99.72% |
| Volatile | 6 of 8 | 99.59% |
| Spikes of a job that is alone in its cluster | 2 of 8 | 99.61% |

## Not solved

- The pool is in slots, so a spike at night does not prepare it for the same factor at the peak. For a job that is alone, it
  is costly and often too small. Scaling errors with the square root of the demand is untried.
- Under 15% noise and 360-fold compression, the lower bound delays scale-ups: two of 80 random days were 89% fresh.

## On the merged code

- `fleet-spikes` passes at c16ea52, and its worst job falls to 99.83% at 56b6a7c, which limits packing, and to 99.82% at 69268f0 (simulated).
- At f606627 on 32 cores, without their target, `deep-slow-node` used 2,380 node seconds (limit 2,050) and `deep-faults` 3,376
  (limit 3,150), with 0 and 1.4 s over the target. In the first, the cluster grew from 10 to 14 nodes in 10 s and kept them, with no
  scale-up. Probably the spare pool takes the start-up transient for a spike. The simulator has no such transient.
