# A slowdown that moves between subtasks

## The problem

[Every promise check](promise-check-features.md#liveness-the-moving-slowdown-remains) failed on liveness through its `relay` job. One subtask at a time is about 100 times slower than the others,
and that moves every 7 s. The job needs over 500 records/s to catch up, at an input of 400. A trace of every epoch in `benchmarks.shift_model` showed two causes:

1. Epochs are sized for the busiest worker, which has lent four fifths of its keys. Once a borrower was the slow one, six epochs of 2.4 s each were in flight, and no shift can relieve those.
2. The former lender still counted as slow for over 5 s. An average that is weighted by records hardly moves with the few that a lender keeps.

## The options

Simulated, in records/s, with the longest gap between commits. The exposure is the factor by which an epoch's work would grow if the worker with the largest share became the slowest.

| Rule | 2 subtasks | 3 | 4 | Gap |
| --- | --- | --- | --- | --- |
| Unchanged | 505 | 465 | 395 | 7.0 s |
| Epochs shrink with an exposure beyond 3 | 499 | 481 | 388 | 4.4 s |
| A worker that is 8 times faster than its average forgets it | 568 | 576 | 618 | 6.4 s |
| Both | 698 | 698 | 787 | 4.2 s |
| **Both, with an exposure of 2** | **696** | **760** | **773** | **3.8 s** |
| Also: one that is 8 times slower forgets it | 753 | 781 | 848 | 3.3 s |

The last row would take a host's pause, or a window's firing, for a lasting cost. An earlier prototype of smaller epochs lost throughput, presumably since it kept their spacing; now that shrinks too.
Wide jobs size their epochs for the median node, so the exposure does not apply to them.

Measured once on busy cores, side by side for 70 s: 616, 529 and 534 records/s before, and 655, 660 and 864 after.
