# A capacity target instead of requests for each cycle

## Problem

Release 0.5 derived its node requests from the moves of the current cycle, and cancelled a starting node 2 s after the last
move that used it. A job has no move while it recovers, is rescaled or lacks metrics, which is when it needs its nodes most.

| Case | Release 0.5 |
| --- | --- |
| Six node losses, 25 s apart, in a job on 12 nodes that start in 60 s (simulated) | 33 starting nodes were cancelled, in 5 batches. 192 s late, peak 42 s |
| Requests fail for an hour, with a dip of 15 minutes (`shortage-dip`, simulated) | 21 nodes fell to 10. 2,531 s late |
| A store outage of 60 s (measured) | No node was requested until it had ended |

## Options

| Option | Result on the six losses, simulated |
| --- | --- |
| Keep every starting node for 65 s | 130 s late, peak 21 s. It also keeps the nodes of every burst that has ended |
| Release nothing while any job is late | Not run: among 4,000 jobs one is nearly always late, and a failing job is late for good |
| **A claim for each job**, in slots | 130 s late, peak 21 s, 7% more node time. One job holds no more than it could use |

## Design

A claim has two levels. Nodes are *requested* for what the last decision requires, and *kept* for what the policy could give
the job for a backlog. Requests are counted in slots against all free capacity, so they are a lower bound; a pending move asks
for the rest. A stalled job's backlog is forecast as if it resumed at once, so a stall that the headroom clears requests nothing.

While requests fail, the controller cannot learn that they work again unless it asks. So it keeps one request open. A provider's
quota looks the same as a shortage and would prevent every later scale-down, hence the release of one node an hour.
`shortage-dip` is now never late, on the 21 nodes of the static policy.

## What failed

- Claims bypassed the stepwise requests for bursts: a burst of 8 s took 151 nodes instead of at most 35. A claim now requests
  at most three times the job's size.
- A job counted as stalled after each rescale, because its counters restart. `idle-then-peak` was 262 s late instead of 194.
- Claims were summed before the cycle's accepted moves had begun. A job with an interim and a pending move requested its nodes twice.
