# An epoch is bounded in time and bytes

## Problem

Admission counted input records at their past cost, up to 120,000 per worker. On nodes of 400 to 560 MB, each of these got a
worker killed at `a741d73`, and the retry admitted the same records: 2,000 outputs per record after a period of one, values of
500 KB after small ones, and a backlog with a checkpoint interval of 30 s. A rise in cost admitted 400 s of work, which the policy
did not see, because it was neither unread nor processed. A generator that yielded for a minute was killed as hung.

## Design

No estimate can foresee a sudden change, so there are three layers.

| Layer | Handles | Cost |
| --- | --- | --- |
| Workers report the sampled size of their batches and of their buffered output. The limit and the next checkpoint follow them | Large records, sinks, a lasting fan-out | About 1% of an epoch's fixed cost in a profile |
| The executor divides a batch, or what is due, by the stored size of its keys' values | Large values, without a rollback | A second index lookup, only if the count times the largest value exceeds a part |
| A worker abandons the epoch, or the agent kills it. The retry starts at 8 records | Any sudden change | A rollback, of 30 ms for a small job |

Dividing by key reads each value once. Dividing by position would decode a large hot value in every part.

## Options that were not built

- **Streaming a function's output in chunks to the next operator.** A sink and a keyed operator sort the whole epoch, so it would
  help only a fan-out that a filter in the same worker undoes.
- **`RLIMIT_DATA`,** to interrupt a batch function too. It fails allocations on any thread, and counts address space.
- **Sizing epochs by the process's peak memory.** A checkpoint's buffers or a function's scratch space do not shrink with the epoch,
  so the limit would fall to one record for good. For the same reason a write's largest value does not count.
- **Retrying from the failing record's offset.** A merge by event time cannot stop one partition at an offset.

## The retry

The limit doubles each second, not each epoch, and small epochs run back to back. After *n* cheap records it is then about *n*
divided by the epochs per second, instead of *n* / 2.

Measured once each on a busy 8-core machine: 200,000 filtered records, and then 700 of 0.1 s each.

| Version | Abandoned attempts | Duration of the test |
| --- | --- | --- |
| A checkpoint every second | 5 or more | 119 s |
| Also: a second long epoch replaces the cost estimate, each retry tolerates more work, a checkpoint every 0.5 s | 3 | 112 s |
| Also: a checkpoint every 8 epochs (chosen) | 2 | 50 s |

One subtask needs 70 s for that work. The first guess was that the ramp converges by itself. It does not, because most of a doubling
series lies in its last second: the retry repeated that second, and reached half the former limit. The cost estimate was a ratio of
decayed sums, in which 300 cheap records outweighed 16 expensive ones, so later attempts were abandoned at exactly the threshold.

If only a kill reveals the largest epoch, as with a batch function's temporary arrays, doubling would cause a kill every 12 s. Above
half the size that failed, each repeated failure therefore slows the growth eightfold. Simulated, that leaves at most 10 kills in
the first hour of an endless backlog.

## Left

- A batch function is interrupted only where it multiplies records by `repeat` or `take`. Another sudden rise of its cost or memory
  costs a kill, or two if it lies deep in a backlog.
- One record's output, and one key's value, must fit in memory.
- The bounds of a retry are not stored, so a new coordinator finds them again.
