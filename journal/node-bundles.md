# One bundle per node and checkpoint tick

## Problem

With one PUT per job and checkpoint, 4,000 small jobs write 4,000 objects a second for state alone. Waiting to combine
writes adds to every job's freshness.

## Options

| Design | State PUTs a second for 30 jobs on a node | Added delay |
| --- | --- | --- |
| Each worker uploads | 30 (calculated) | None |
| The agent flushes once a second | 1 (calculated) | Up to 1 s, even for a job alone on its node |
| The agent flushes when every checkpoint of the tick has reported | 1.07 (measured) | None after the last report; at most 0.25 s |

The last was built. The measurement counted new `state/` objects for 15 s, with 30 counting jobs at 50 events/s each, on
an 8-core machine shared with other work. The agent used 3.5% of a core, and all output was verified.

The agent relays each `StartEpoch`, so it knows which reports are outstanding. Checkpoints that start within 0.2 s of
each other are one tick; a straggler of an earlier tick delays no later bundle. The cost is that a deep job can delay
the small jobs on its node by the full 0.25 s.

At first a checkpoint also waited for the same job's next one. A recovery starts several within 0.2 s, so its first
commit could be 0.25 s late (`live-rescale.md`).

A bundle stays stored while any of its parts is live. Its header lists each part's job, attempt and epoch, so garbage
collection needs no clock.

## Late coordinators split a tick

`benchmarks/control_plane.py` once measured 2.76 PUT or LIST per node second on an overloaded machine, against a target of 1.3.
Three more runs with 500 jobs, on a machine that was 97%, 73% and 79% busy, measured 1.14, 1.15 and 1.17, with p99 commit gaps of 1.22,
1.10 and 1.18 s. They did not reproduce it.

`python -m experiments.bundle_schedule` does. It simulates the real `Bundler` with four jobs whose checkpoints start
independently late, and compares it with one that knows each job's exact schedule instead of extrapolating two starts.

| Simulated start delay | Bundles per second | With the exact schedule | Mean wait, s | With the exact schedule |
| --- | --- | --- | --- | --- |
| Up to 0.1 s | 1.00 | 1.00 | 0.03 | 0.03 |
| Up to 0.2 s | 1.20 | 1.00 | 0.05 | 0.06 |
| Up to 0.4 s | 2.10 | 1.48 | 0.07 | 0.10 |
| Up to 0.8 s | 2.93 | 2.06 | 0.09 | 0.12 |
| One coordinator's clock 0.4 s late | 2.00 | 2.00 | 0.00 | 0.19 |

Two checkpoints share a request only if the first waits for the second. Once they start over 0.25 s apart, even the exact
schedule misses the target, and only a longer wait, which delays commits, would meet it. The bundler is therefore unchanged:
the target holds while a node's checkpoints start less than about 0.2 s apart. Sending the schedule in `StartEpoch` would save up to 30%
of the requests under such overload and shorten its p99 gaps, but would turn clock skew into a permanent delay.
