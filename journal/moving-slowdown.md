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
| **A worker that is 8 times faster than its average forgets it** | 568 | 576 | 618 | 6.4 s |
| Both | 698 | 698 | 787 | 4.2 s |
| Both, with an exposure of 2 | 696 | 760 | 773 | 3.8 s |
| Also: one that is 8 times slower forgets it | 753 | 781 | 848 | 3.3 s |

The last row would take a host's pause, or a window's firing, for a lasting cost.

**The bound on the exposure was built (ac19f341), and is undone.** A job without Kafka went from 616, 529 and 534 records/s to 655, 660 and 864, measured once. But in the promise check, on busy cores,
`relay` fell to 160 to 370. The model had a fixed cost of only 3 ms for each task. Once that cost nears the smaller epoch's length, the pacer takes it for a cost per record, and shrinks epochs further.

| Simulated records/s, with 3 subtasks, at a mean fixed cost of | 3 ms | 20 ms | 50 ms |
| --- | --- | --- | --- |
| An exposure of 2 | 743 | 425 | 233 |
| The same, but epochs keep 0.6 of their size | 667 | 502 | 357 |
| **No bound** | 575 | 547 | 448 |

So only the forgetting stays, and the known issue with it. What remains is the work in flight at the borrower. Relieving that needs a lender that forwards its queued records.
