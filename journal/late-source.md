# One late source doubled a wide job's epochs

Figures are measured on VMs, in one run each, unless they are marked.

## The problem

A quarter of the largest job ran on 45 VMs at 375,000 events/s. It was 2.5 s behind until one of its 69 sources fell 1.5 s behind the others, at 74 s.
From 80 s on it had 3 epochs a second instead of 5, for over a minute, and one of them held four times the usual records.
Each of eight stages pays an epoch's excess, so that epoch took 5.1 s instead of 1.8 s, and the job was 6.1 s behind. After a later rollback, epochs of 0.33 s took 7 to 9 s.

A wide job's epochs are [sized for the median node](straggler-pacing.md), whose work follows the total of all sources. The pacer compared that work with the records of the *busiest* source.
While one source caught up, its count changed by a factor of two and the work did not. That looked like a fixed cost of 0.1 s, where the trace shows 0.012 s, and like twice the capacity.
The fixed cost is measured only under a backlog, so the error stayed.

The models had not shown it, because each has one source reader.

## The options

| Option | Verdict |
| --- | --- |
| Estimate both the fixed cost and the rate from the total | A partition with a long backlog could then never use the capacity that the others leave |
| Each source limits itself by its own recent count | A lender that gets its partitions back would be limited for several epochs |
| **The fixed cost from the total. The limit follows the busiest source only while some source is behind, and otherwise the mean** | Built. A stall takes all sources to their limit at once, and then the total must fit |

In a replay of that pattern (simulated, `test_straggler_pacing.py`), the old pacer ended with epochs of 0.5 s and 12 times the limit. The new one keeps 0.2 s and its limit.
The next run had 3,356 workers, and kept 5 epochs a second with tasks of 0.13 s until a VM starved, and 0.16 s after that.

## What was tried beside it

The window shrinks behind a straggler, and that seemed to waste the first seconds before a shift. In `benchmarks.shift_model` (simulated, two seeds), no variant was clearly better:

| Window | p99 freshness at 0.72 | At 0.8 |
| --- | --- | --- |
| Unchanged | 3.5 s | 7.9 s |
| It shrinks five times as slowly | 3.5 s | 8.3 s |
| It never shrinks | 3.3 s | 8.7 s |
| It shrinks slowly, from 25 epochs instead of 20 | 3.1 s | 8.4 s |

A profile of the coordinator with 3,000 stub workers was flat: shifts 26%, reports 17%, sending 14% and the segment catalog 10%. Nothing was changed.
