# Pacing after a fault on the 40-operator graph

## Problem

After a lost node, `deep-faults` stayed over its target for 12 to 14 s although output resumed within 4 s (`d2612eb`,
measured once on 32 cores). The first guess was that admission leaves the busiest worker idle: under backlog an epoch
holds 0.9 lengths of work, and early epochs stop at 1.25 per stage.

## An adaptive window lost

`experiments/adaptive_window_pacing.py` adjusts the epochs in flight until the busiest worker is 98% busy, and needs
one set of parameters instead of two. Simulated with `deep_pacing.py` (a 5 s stall) and `wide_pacing.py` (7 s):

| Workers, utilization | Existing: steady peak, time over target | Adaptive |
| --- | --- | --- |
| 22, 0.68 | 1.9 s, 6.6 s | 1.9 s, 6.5 s |
| 22, 0.8 | 2.1 s, 14.4 s | 2.7 s, 15.3 s |
| 100, 0.8 | 3.0 s, 21.4 s | 5.0 s, 43.9 s |
| 2,870, 0.75 | 2.9 s, 27 s | 2.9 s, 90 s |

The guess was wrong: the existing pacer is near the limit of (L + f − 5) / (1 − u). The real run agrees, since its
backlog fell by 0.36 s per second once the restore had ended, which is the limit at a utilization of 0.73. The likely
fault of the adaptive window is that it shrinks while work queues, then blocks admission, and the gap renews the backlog.
It did shorten an epoch's latency behind a worker at half speed, from 1.8 to 1.3 s with 22 workers.

## What the real runs showed

The time went in the first 5 s after output resumed. Only the last change was measured nearly alone: with it, one lost node
cost 0 s over the target instead of 8.2 s (one run each, a few commits apart).

| Observation | Change |
| --- | --- |
| Waits for a lazy restore counted as cost per record. The limit fell from 1,270 to 125 records and recovered by 5% per epoch | They are reported separately. They limit only the next epochs, and only above 0.5 s |
| One long epoch has the same effect | An isolated outlier is ignored. A recurring one, such as a sink's publishing, still counts |
| After levelling, source workers with 406 and 106 key groups had the same limit, so the larger one fell further behind | The limit follows the worker's share |

## Processed and durable

A second report per checkpoint was considered and not built. A later epoch's report already passes one that waits for its
upload, so only two things depended on the store: watermarks advanced in order, and admission stopped at about 5
uncommitted checkpoints. Watermarks now follow the latest processed epoch, while each cut still stores those of its own
epoch, and 8 checkpoints may wait beyond those in flight.

In steady state the peak freshness per second had a median of 1.9 s and a 99th percentile of 3.2 s. The tail comes from single
store requests of 1.5 s, so it needs hedged requests, not shorter epochs.

## Result

At `a600ee8`, together with the changes to hedging, failure detection and restores, in one run each on 32 cores with S3's
latency: `deep-day` had a 99th percentile of 1.97 s, against 3.2 s at `b37c352`, and `deep-faults` was over its target for 0.3 s.

Three later runs of each at f7aeb81 were worse than these single ones. `deep-faults` was over its target for 27.4, 3.9 and 2.3 s, with
3,419, 3,203 and 2,890 node seconds. `deep-day` used 2,029, 1,956 and 1,987, at a p99 of 2.0 to 2.1 s. The three runs that missed a
limit waited 89 to 281 s for the host's CPUs, and the others at most 4.3 s. The cause was not isolated.
