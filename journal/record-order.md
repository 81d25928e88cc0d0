# A total order of records

## Problem

Output must not depend on parallelism, through fan-out, merges, flat-maps, re-keying, windows and timers. Each
record therefore needs a sort key that is cheap to carry and to sort.

## Options

| Option | Result |
| --- | --- |
| Source position plus a hash of the derivation path | Not built. Deterministic, but it permutes the records that one flat-map call emits for one key. |
| Source position plus one packed path word | Not built. It limits depth times fan-out to 64 bits, which user code can exceed. |
| Append a path column whenever an operator emits duplicates | Rejected on paper. Whether a batch has duplicates depends on its content, so two workers would number their columns differently. |
| **Source position plus columns numbered by operator index; an absent column is 0** | Chosen. A job without merges or flat-maps carries 8 bytes per record and sorts on one column. |

Users never see the order columns. A `Batch` records which input row each output row came from, and the engine
derives the order from that afterwards.

Two consequences were not in the starting design:

- A sink or keyed operator behind `rebalance` and then `forward` would see one key on several workers. Such an edge is
  routed by key anyway, and `forward` only ties the parallelism.
- The watermark of an epoch is computed by the coordinator from earlier, completed epochs. Every operator then has the
  same value, at the price of closing windows one pipeline latency later.

## Check

`tests/engine/worker/test_determinism.py` runs a job with two sources, a diamond, timers and windows under seeded
random message orders, live rescales, aborted switches and killed workers, and compares all output with one worker's.

One bug escaped it: the job context switched to the new generation while epochs of the old one were still queued, which
made a rate-limited sink fail during scale-downs. Each epoch now runs with the context of its own generation.
