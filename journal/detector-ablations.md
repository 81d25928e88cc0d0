# An ablation for each detector

## Problem

Each detector of the policy came from one bug, and was tested on that bug's numbers. It was unknown which of them gain anything on other jobs.

## Method

`python -m tests.autoscaler.ablations 100 112` runs random jobs of the kind that a detector exists for, with it and with a replacement that detects nothing.
The jobs are the fluid and per-record models of the tests. Figures are simulated means of 12 seeds that nothing was tuned on, or of 24 where marked.

| Detector | Subtask seconds, with / without | Seconds late | Rescales |
| --- | --- | --- | --- |
| Producer stalls | 18,100 / 22,500 | 104 / 66 | 3.0 / 4.2 |
| Batches | 21,300 / 14,200 | 313 / 506 | 2.4 / 0.4 |
| Single backlogs (24) | 7,100 / 13,600 | 10 / 10 | 1.7 / 1.8 |
| Fetch waits | 12,200 / 16,700 | 113 / 366 | 2.6 / 6.6 |
| Saturation below full busy time | 18,300 / 20,000 | 103 / 185 | 5.6 / 4.7 |
| Contention | 62,200 / 71,100 | 165 / 186 | 6.3 / 9.2 |
| External limit | 8,900 / 133,500 | 585 / 585 | 3.8 / 7.8 |
| Skew | 7,100 / 9,000 | 2 / 52 | 0.1 / 2.5 |
| Window firings | 15,500 / 7,400 | 0 / 270 | 0.2 / 0.2 |
| Daily pattern | 300,100 / 302,600 | 0 / 233 | 4.0 / 4.2 |
| Weekly pattern | 289,900 / 304,300 | 0 / 225 | 4.0 / 4.0 |
| Cache warm-up | 760 / 1,840 | 36 / 7 | 2.7 / 3.0 |
| Rising cost beside a warm-up | 2,480 / 2,040 | 60 / 135 | 3.7 / 4.2 |
| Slow calls | 2,290 / 2,120 | 37 / 59 | 2.2 / 3.6 |
| Large key groups | 2,450 / 2,170 | 8 / 24 | 1.5 / 2.5 |
| Steep rise, nodes start in 150 s (24) | 86,600 / 83,600 | 279 / 279 | 4.7 / 4.6 |
| Steep rise, nodes are ready (24) | 32,900 / 32,700 | 0 / 0 | 6.6 / 9.0 |

## Decisions

- Doubling the slope of a steep rise gained nothing where nodes start slowly. In three new seeds of `live-event` it cost 1.4% of the node time, and the only late run had it.
  It now applies only where nodes are ready at once. There it saves a quarter of the rescales, and 0.4 s of lag when the rate doubles every 15 s.
- Producer stalls and cache warm-ups trade lateness for capacity. At the [price](priced-holds.md) of 9 s of mean capacity for a second of lateness, the warm-up
  pays. The stall filter loses about 2,500 subtask seconds a run, since without it the job stays oversized for the next flush. It is kept for single stalls; this case has two in 800 s.
- The others lower the lateness, the capacity or both.

## Limits

The cases show what a detector gains where it should, not what its false findings cost elsewhere. One is known: after a lost node, overcommitted workers look like
saturation below full busy time, which raises a job's load by up to a third for about 20 s.
It is now ruled out after a lost node, and on a [wide job's slow nodes](straggler-nodes.md).

## Twelve further seeds

Seeds 200 to 211 gave the same signs for lateness, and these figures for the new or doubtful cases:

| Detector | Subtask seconds, with / without | Seconds late | Rescales |
| --- | --- | --- | --- |
| Steps of a cost | 27,500 / 31,100 | 97 / 169 | 3.8 / 5.9 |
| Growth of state; late means a full disk | 22,900 / 20,700 | 256 / 1,308 | 5.8 / 5.1 |
| Producer stalls, two | 17,000 / 22,500 | 84 / 74 | 2.7 / 4.2 |
| Producer stalls, one | 12,800 / 13,500 | 49 / 34 | 2.2 / 2.1 |
| Cache warm-up | 790 / 1,920 | 56 / 7 | 2.7 / 3.2 |
| Steep rise, nodes are ready | 34,200 / 32,500 | 0 / 0 | 6.9 / 9.0 |

None was deleted, since each gains in some column. Three are marginal: the stall filter pays only for repeated stalls, which is the opposite of the reason given above.
The warm-up about breaks even, and the steep rise buys two rescales with 5% of capacity.
