# The segment chain of a large store

## Problem

Merges covered at most 4 MiB, so the 0.6 MB deltas of `scenarios/many-keys.toml` were never merged. We measured one run of
e44c420 on 16 one-core machines. It had one store server of 2 cores and no replacement machine, and our profiler caused
a migration just before the loss. After the loss at 220 s, each survivor read 186 to 373 segments. Their rows took 4 to
15 s, and the first checkpoint 16.5 s. The job stayed over its target for the remaining 381 s. Its output was right.

Before the loss, each core was used as follows (measured):

| Use | Fraction |
| --- | --- |
| Compute thread; `cost_us` accounts for 0.63 | 0.70 to 0.75 |
| I/O thread | 0.010 to 0.016 |
| Agent, with uploads | 0.013 to 0.018 |
| The virtual machine's tunnel and host process | 0.035 to 0.055 |
| The kernel's memory monitor | 0.024 to 0.040 |
| Stolen by the host | up to 0.03 |
| Idle | 0.08 to 0.21 |

A survivor needs about 0.05 more. With equal shares, the slowest therefore has almost no time to catch up.

## Changes

**None was measured on many machines, alone or together.**

| Change | Evidence |
| --- | --- |
| Large deltas are merged once, about the square root of their number at a time | At most 90 deltas instead of 1,230 for 800 MB, counted with the merge rule alone. The second upload costs about 0.012 of a core (calculated) |
| A compact array of epochs selects changed rows | Selection took 2 and 5% of the compute thread's samples in two profiles that included a handover |
| Reads leave the mappings only above one missed page for 32 values | Reading values took 6.0% of the samples on a worker that had left them, and 2.6% on another |

A second tier of merges was not built. It would save about 0.15 s per loss, and cost another 0.012 of a core all the time
(calculated).

## Left open

- The simulator still predicts 202, 170 and 83 s over the target for three seeds. The loss itself stays under 5 s there;
  the lag grows afterwards, and further while the replacement takes its share.
- A second loss should make every survivor rehash its index, at 3.36 million rows (calculated).
