# The price of held capacity

## Problem

At a741d73 eight rules held capacity for load that might return, none with a price. A 10 s burst kept a 14-node job on
hundreds of nodes for the rest of six hours: the spare pool's 99.95th percentile is the maximum in any short history.

Figures are simulated, with one seed, unless marked as measured. "Mean seconds" are seconds of the mean capacity.

## Design

An incident earns a budget of 9 mean seconds for each second of lateness that holding would avoid, and is held until that
is spent (`autoscaler/holds.py`). The same function now limits the spare pool, recurring spikes, outages, repeated stalls,
the daily pattern's second day, spare nodes, the reversal guard and the wait before a scale-down. It replaced `bursts.py`,
`exceedances.py`, the headroom for forecast errors, the penalty for spent budget, the pool's growth cap, the 3% rule for
the spare node, and the fixed 90 minutes.

The price has to depend on the evidence. These requirements were calculated from the scenarios before building:

| Case | Budget, in mean seconds |
| --- | --- |
| One spike adds under 10% to six hours, its own catch-up included | At most about 1,600 |
| The third of hourly spikes of 1.8 times the rate is covered | At least 2,100 |
| `volatile-trace` is fresh 99.9% of the time | About 100,000 for a peak that recurs every 8 hours |

A budget that is linear or quadratic in the number of recurrences cannot span that without being too generous for two or
three. Doubling can. It stops at 64 times, where 0.1% of lateness is worth half the capacity.

Differences from the prototype, which also doubled:

- A spike pays only for the level that other holds do not cover, and its expiry is fixed when it is recorded. The total cost
  is at most the sum of the budgets, and `explain` can name the end.
- A series ends after seven mean intervals without a spike, so no fixed memory is needed.
- A job's hold is an excess over its normal rate, and falls with the daily curve.
- Spikes are found in the arrival rate only. The comparison of loads with earlier plans is deleted; it took a slow sink and
  a job's start for spikes.
- The pool attributes each incident to jobs. A job's share is void while it reserves that much itself, and is deleted with it.

## Steps for node requests

An unnecessary node costs one start-up, and a late one costs lateness. At the same price, a job's nodes may grow by
e^(9 t / start-up). The limit applies to requests, not to the job's size, so spare slots are usable at once. `short-burst`
peaks at 132 nodes instead of 567. A first step of twice the size split a rise from 3 to 8 subtasks into three rescales, so
it is three times.

## What each change gained

`python -m experiments.policy_ablation`. Each cell is node seconds and the share of time within the target.

| Removed | Scenario | With it | Without it |
| --- | --- | --- | --- |
| The price (a741d73, in its simulator) | `one-spike` | 309,300, 99.00% | 3,242,000, 98.87% |
| Steps for node requests | `short-burst` | 296,768, 99.04% | 327,280, 99.10% |
| Steps for node requests | `one-spike` | 309,300, 99.00% | 314,080, 99.01% |
| Doubling the price | `old-peaks` | 465,464, 97.89% | 362,688, 95.87% |
| Holds for recurring spikes | `periodic-producer` | 88,200, 100% | 76,032, 67.35% |
| The hold in an outage | `producer-flush` | 284,212, 98.34% | 279,864, 96.67% |
| The spare pool | `repeated-spike` | 4,627, 100% | 4,496, 78.32% |
| A new job's headroom, which has no price | `live-event` | 455,090, 100% | 402,190, 98.92% |

`volatile-trace` fell from 7.15 M node seconds to 5.14 M, at 99.97%. Measured on 8 cores, `repeated-spike` was at most 1.6 s behind
in its second and third spike.

Of 40 unseen seeds of `benchmarks.random_incidents` (100 to 139), 33 are within both limits. Four cost too much, and three are 17
to 66 s later than b37c352, whose simulator saturates at 0.98 instead of 0.95.

## What failed

- **A spike that ended when the rate had halved.** The falling edge of one burst began a second spike, which made it recurring.
- **A job's first traffic as an open spike** hid a real one 150 s later. A spike now ends after one lead time.
- **Keeping unused nodes for a quarter of a start-up** instead of a whole one. While the first part of a scale-up was in
  flight, the job asked for nothing, and its other nodes were released: `largest-job-auto` was late for 1,500 s. They are now
  kept during that rescale.
- **Pricing the time to drain a backlog** as sqrt(backlog × start-up / price). It saved under 1% on `one-spike`, and made
  `idle-then-peak` late for 293 s instead of 188, since a nearly idle job's mean capacity is worth nothing. Reverted.
- **A pool of exactly the highest earlier spike.** `fleet-spikes` needed 11 slots where 8 had been seen, and was late for 180 s.
  The pool now adds the spread of the recent levels, at most a half. Equal spikes add nothing.

## Following a rise

Workers saturate at 0.95, not 0.98, so a ramp must be noticed sooner. The trend's outlier test needed 100 s for `live-event`'s
ramp in 5% noise, since no single sample is an outlier. The doubling test is a rate that doubles every 15 s; its limit is 0.3 s of lag.

| Option | `live-event` late (saturation 0.92) | Doubling test, worst of 12 seeds | Cost |
| --- | --- | --- | --- |
| Before | 54 s | 0.79 s | |
| End the fit where it leaves the confidence intervals of shorter fits (Lepski) | 28 s | 0.71 s | The knee stays in the fit, so the slope is a third of the true one |
| The same, and a higher slope for young trends | 14 s | 0.34 s | `day-cpu` +3% |
| Use the shorter fit that contradicts the long one (kept) | 0 s (at 0.95) | 0.71 s | From 4 samples on, noise caused rescales in 8 of 35 random jobs; it needs 8 |
| Also double the slope of every recent rise | 0 s | 0.11 s | `day-cpu` +6%, `ingress-trace` +4% and over its limits |
| Only if it is steep, and has lasted for the horizon (kept) | 0 s | Under 0.3 s | `ingress-trace` +0.6% |

At a utilization of 0.9 the doubling test lags by up to 1.7 s, which is within the slack.

## Not solved

- **Rare spikes are late more often than before.** One to four a day, of varying height, do not earn a hold in a job that is alone
  in its cluster. 29 of the 48 seeds of `benchmarks.random_traffic` are 99.9% fresh, against 37 before. The lower saturation is a part of that; we did not separate the two.
- **A burst that lasts about one node start-up gets all its nodes.** 29 times the rate for 90 s, with a later cost fault, added 62% to six hours
  (seed 100). About half of that is the two minutes for which a scale-down waits: that wait is priced as if the surplus were the job's own size. Dividing it by the surplus is untried.
