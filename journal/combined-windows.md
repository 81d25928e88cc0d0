# Combining a window's records before the exchange

## Problem

All records of a key reach one subtask. A key with 30% of the events made a job late without limit, and `explain` could only name it.

## Design

| Option | Result |
| --- | --- |
| Sharding the key in the job | It works, but changes the key, which drops the state, and needs a second window |
| Folding in the sender's subtasks | No second exchange, but the sender's group is limited by its partitions, and a hot key is usually in one. It is available with `.forward()` |
| A stateless stage behind a `rebalance` edge (chosen) | An ordinary map to the autoscaler, the scheduler and shifts. It holds nothing between epochs, so it can be added to a running job |

The stage emits one encoded state for each key and window of its epoch. Under `on_error="dead_letter"` it adds each record to a new state and merges that, so a failed call needs no undo.
An error of `merge` has no single record, and fails the job.

## Late records

A late record must reach the dead letters as itself, so the stage needs exactly its window's watermark. The coordinator's planned one trails an in-band watermark by the epochs in flight. Giving the stage an in-band
watermark of its own would need a firing ceiling, which only operators with timers have. It therefore receives the sources' steps too, and computes its window's watermark. The first version lost that
watermark in a rescale, since maps had no handover; a seeded test found a folded late record.

## Results

| One key with 30% of the events | Without | With `combine` |
| --- | --- | --- |
| Measured: `scenarios/hot-window.toml`, 1,500 events/s of 4 ms, 150 s, one run each, output checked | 55 s behind and rising | At most 1.5 s |
| Simulated: 80,000 events/s of 0.1 ms, hot for 30 minutes | 1,120 s | 6.4 s; over 5 s for 0.18% of the time |
| The same with 20% | | At most 2.0 s |

In the second row, the hot key's partition alone needs half a slot for parsing, beside the other partitions of its subtask. The backlog grew slowly for 260 s, until a rescale also rebalanced them.
That is the probable cause, and it was not traced further.

A scenario's `combine = true` expands into the same two operators. The simulator gives the first a constant selectivity: the distinct keys among the records of 0.15 s of work.
