# Balancing key groups

## Problem

A rescale should even out load, keep each subtask's bytes within its disk, and move at most 1.3 times the minimum. The
three conflict under skew: the fewest bytes move if the hottest key groups do, which leaves the bytes uneven.

## Method

1. A key group whose load exceeds an even share of the rest gets a slot of its own.
2. Each overloaded slot releases a pseudo-random sample of its key groups, which has typical bytes per unit of load. If
   the sample is over the movement budget, it releases those with the most load per byte instead.
3. Released key groups go to the least loaded slot, largest first.
4. Single moves and swaps reduce a convex penalty while the budget lasts.

Computed for 5 M keys with Zipf exponent 0.8, from a balanced start, on an 8-core machine shared with other work:

| Key groups | Subtasks | Moved / minimum | Largest load / best possible | Largest bytes / mean | Time |
| --- | --- | --- | --- | --- | --- |
| 128 | 3 → 4 | 1.00 | 1.014 | 1.03 | 0.5 ms |
| 512 | 6 → 12 | 1.00 | 1.014 | 1.03 | 1.1 ms |
| 1,024 | 20 → 24 | 1.25 | 1.014 | 1.05 | 6 ms |
| 16,384 | 400 → 440 | 1.25 | 1.000 | 1.13 | 155 ms |
| 16,384 | 440 → 300 | 1.03 | 1.000 | 1.12 | 156 ms |

## What failed

The first budget was 1.25 times the bytes needed for an even distribution. A load-balanced assignment is uneven in bytes
on purpose, so that overstated the minimum, and 400 → 440 subtasks moved 1.35 times the new subtasks' share. The budget
now derives from that share, or from the bytes of the removed slots.

With only 18 keys per key group, balancing load put 1.3 times the mean bytes on some subtasks: hot key groups hold few
bytes, so the other subtasks hold more. The caller therefore passes a byte limit, above which only bytes are balanced.
