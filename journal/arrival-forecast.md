# Forecasting the arrival rate without following noise

## Problem

One estimator has to serve a day compressed into 6 minutes, where the trend (up to 2.4% a second) is as
large as the noise (3%), a real trace with one-minute spikes, and samples 1 to 300 s apart. One filter is
either too slow for a ramp or follows every spike, so there are two, with separate thresholds.

## What each part gains

Simulated with `python experiments/policy_ablation.py SCENARIO`, shortly before the last changes.

| Scenario | Variant | Saving | Within 5 s | Maximum freshness | Rescales |
| --- | --- | --- | --- | --- | --- |
| `ingress-trace` | Chosen | 0.612 | 0.9995 | 29 s | 283 |
| | No daily pattern | 0.612 | 0.9989 | 120 s | 291 |
| | No capacity kept through an outage | 0.610 | 0.9989 | 156 s | 296 |
| | No rising trend | 0.630 | 0.9995 | 38 s | 271 |
| `ramp` | Chosen | 0.275 | 1 | 2.2 s | 4 |
| | No rising trend | 0.286 | 1 | 2.1 s | 5 |
| `steps` | Chosen | 0.504 | 1 | 1.7 s | 17 |
| | No rising trend | 0.515 | 1 | 1.7 s | 20 |
| `steps`, 180 s node start-up | Chosen | 0.512 | 0.9918 | 17 s | 14 |
| | No rising trend | 0.543 | 0.9463 | 32 s | 15 |

We had guessed that `ramp` needs the trend to stay fresh. It does not: the headroom covers 60 s of that
ramp, and the trend only saves a rescale. On `ingress-trace` it costs 1.8 points. It stays because it cuts the
time over the target sixfold once nodes start slowly. Sizing a surge for the top of the band instead of the
target gained nothing on `ingress-trace` (0.612), and was dropped.

## Oscillation under steady demand

The property test draws a graph, a target, a time scale and noise of up to 10%, follows a curve, and then
holds the rate. It fails on any change of direction, or a third rescale, in 650 samples. The suite runs 33
seeds; these runs used further ones.

| Version | Failing seeds |
| --- | --- |
| Margins that grow with the noise | 3 of 120 |
| A reversal must also hold at the long-term mean rate | 9 of 290 |
| No surge while the rate is steady; the daily pattern compares 2 hours, not 30 minutes | 2 of 290 |
| No scale-down to a size that the long-term mean would overload | 2 of 500 |
| A significant trend ends the steady state | 1 of 500 |
| The threshold at the long-term mean is a third of the band lower | 1 of 500 |

Three of the seven failures that we inspected in the second row came one compressed day after the start: the
pattern replayed the first day's curve, because any two short periods look alike. The fourth row went too far.
In a measured `day` it kept a group at 4 subtasks through the morning until utilization was 0.99, so the
last rows relax it: a rare extra rescale costs less than lag.

## Other failures

- An outage ended when the rate passed 4% of its old value, and the job was then sized for those first
  records: one node, 100 s before traffic was back (freshness 121 s). It now ends at 70%.
- After a fivefold fall in 5 minutes of real time, the slow filter trailed for minutes and blocked the
  scale-down. It now restarts after trailing for 2 minutes.
