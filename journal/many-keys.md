# Losing a machine with 3 million small keys

## Goal

`scenarios/many-keys.toml` runs a per-record function with 3 million keys of 200 bytes on each of 16 one-core machines,
at a utilization of 0.75. It should be at most 15 s over its target after a lost machine, and return to its target after a
second loss. **It does neither.**

## Limit

Utilization counts only the compute thread. On these machines, that thread also waits 0.05 to 0.15 of the time for its
core, which runs the network tunnel, the agent and the host's services. The job saturates at a mean of 0.75 to 0.85,
depending on its slowest machine. After a loss, 15 survivors need 0.80.

Suppose a peak freshness of 7 s and a capacity of 0.85. The survivors then gain 0.06 s each second, and need 32 s to return to 5 s
(calculated). The goal therefore needs a peak below 6 s on the best machines, or a spare machine. The policy held none, a
new one takes 60 s, and the scenario fixes the parallelism.

## Result

Three runs of 600 s side by side, measured with `benchmarks.multi_host` and three store servers each. In every run the output of
all 24 million events equals a sequential run's.

| Run | Freshness before the loss | Losses | First checkpoint after each | Worst freshness | Over the target after the loss |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 s, at a utilization of 0.72 | Two, 30 s apart | 5.6 and 5.1 s | 12 s after the first; 43 s | 226 s, until the run ended |
| 2 | 21 s | One | 2.4 s | 32 s | 227 s, likewise |
| 3 | 29 s | Two, 10 s apart | 2.1 and 3.6 s | 55 s | 228 s, likewise |

Runs 2 and 3 had fallen behind without any fault. Each first lost its slowest machine, which favours their results.

| Observation | Cause |
| --- | --- |
| Run 2 was saturated, and nothing moved | Its machines' speeds were within 20% of each other, which the scheduler ignores. In a trial, levelling such differences cost 15 s of lag and gained nothing |
| Run 3 migrated ten times before the loss, and fell behind during the first six | One machine's estimated speed alternated between about 0.72 and 0.87 or 1 |
| One loss added 11 s of lag in run 1, but 3 to 4 s in a trial with under 30 segments | Probably the chain of about 370 deltas. A store of 800 MB may keep 800 segments, and deltas of 0.6 MB are too large to be merged |
| A replacement needed 45 to 130 s for 760 MB | Probably its sources: saturated peers. After two losses, only one replacement had state when the run ended |

`scenarios/many-keys-fast.toml` has four times the records at a fifth of the cost. In trials before `source-run-ahead.md`, it
saturated at 0.65 to 0.70 without a fault; none of them ran until the output check.

## What to try next

1. Count the wait for a core as utilization, so that the policy sees these machines as full.
2. Limit a large store's chain to tens of segments, by merging larger deltas. That uploads each delta once more.
3. Load a replacement from the store when its peers are saturated.
4. Keep a machine's lower speed for some minutes if it changes repeatedly.
