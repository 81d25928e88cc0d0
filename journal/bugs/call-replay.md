# Undoing a call that becomes a dead letter

## Problem

With `on_error="dead_letter"`, a call that raises must leave its key's state unchanged. A deep copy before each call
ensured that. With a list of 20,000 dataclasses, the job then processed 21 of 240 records. The target is twice the cost of `"fail"`.

## Options

| Design | Result |
| --- | --- |
| A faster copy: `pickle` or msgspec | Not built. It is still proportional to the state for each record, whereas the default is so only for each epoch |
| Proxies that record mutations | Not built. The function would no longer get its own types |
| Return to a snapshot, and run the later calls again (chosen) | A successful call copies nothing. The stored bytes are the first snapshot |

Functions may already run again after a rollback. Three cases needed more:

- A function may be non-deterministic, so a repeated call's output replaces the first. A call that raises only when it
  is repeated becomes a dead letter then.
- A function may change its record, so the batch's columns are encoded once beforehand. That is most of the remaining cost.
- A call to a service is slow and can fail at random, so repeating it would add dead letters. A key gets a new snapshot once its
  calls have taken 100 µs plus 100 ns per byte of state. A longer call is never repeated.

A state that is nested too deeply shows only when it is encoded. Its key's calls are then repeated with a snapshot after each.

## Results

Microseconds per record in the operator and its store alone, from `python -m benchmarks.state.measure_record_state`. Two runs on a
busy 8-core machine:

| State | Records per key and epoch | `"fail"` | Dead letters before | Dead letters after |
| --- | --- | --- | --- | --- |
| 200 bytes | 1 | 16 to 20 | 25 to 34 | 25 to 29 |
| 200 bytes | 100 | 4.9 to 5.4 | 16 to 17 | 4.8 to 8.2 |
| 12 KB with a list | 1 | 107 to 122 | | 121 to 128 |
| 12 KB with a list | 100 | 9.7 to 14 | 55 to 61 | 12 to 16 |

On a cluster, the list of 20,000 takes 1.2 times the worker's CPU time of `"fail"`, and so does one of 2,000.
