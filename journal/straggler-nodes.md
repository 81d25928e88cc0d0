# A wide job leaves the nodes that it waits for

Figures are simulated unless they are marked as measured.

## Problem

At [full size](critical-path.md), the job was late with its workers half idle, and the controller ordered four moves, none of which left a slow node (measured).

| Decision | Cause |
| --- | --- |
| "The utilization of `events` is forecast to reach 1.23" | The job lagged with no saturated group, which the policy took for waits that busy time omits: 0.665 / 0.54. Slow nodes are removed from its gauges, so it could not see them |
| A move of 50 s for 28 subtasks in a full cluster | A small gain waits for the time since the last move, and there had been none |
| No node was ever rated slow. One at 0.4 for 200 s was rated 0.75 after 190 s | A speed pools the agent's figure with 20 workers' times per record, and pauses hardly lengthen a task that waits. It is also a median of two minutes, and skips nodes that transfer state |

Slow VMs stay slow: the correlation of their steal time was 0.9 over 10 s, and 0.55 over 60 s (measured).

## Design

- **The agent's own measurement decides,** as a mean of 10 s. Each stage waits for a node's pauses whatever its share, so time per record is the wrong signal.
- **The job drops its subtasks there.** All other nodes load 0.7 GB each. A replacement would load 11.5 GB on one link.
- **No move adds work to a straggler,** and stragglers rule out a finding of hidden waits.
- **A small part of a scale-up waits** from the time at which it was first proposed.

The simulator got `host_pause_s`: each stage waits for that time times the slowest node's excess slowdown, and the epochs in flight then limit the rate.
At 0.2 s, on that run's speeds, it processes 1.14 M events/s without moves; the run did 1.11 M.

## Results

`python -m benchmarks.simulate_stragglers --duration-s 280`; the input is 1.5 M events/s.

| Cluster | Events/s before; after | Seconds behind at the end | Moves |
| --- | --- | --- | --- |
| No further node | 1.14 M; 1.37 M | 72; 30 | 0; 4 of 9 to 14 s |
| The same, from column 60 | 1.16 M; 1.40 M | 70; 24 | 0; 5 |
| Up to 200 nodes | 1.34 M; 1.44 M | 35; 17 | 9; 15 |

**The job still does not keep up in this model.** Two or three other nodes become slow every minute, and the next slowest then set the pace.
A replay of the measured trace without its five worst VMs shortens the path by only 0.5 s, so the model probably overstates the gain.

## What failed

- The scheduler's search kept the parallelism and filled one idle node: 89 s instead of 14 s. The placement is now constructed.
- Leaving any node below 0.7 caused moves for nodes at 0.54 and 0.65, which gained nothing. The slowest must be below 0.49.
- Weighting the variation by samples raised it from 0.17 to 0.22 during a move, in which only the nodes that were being left were sampled.
- Letting evictions raise the utilization to 0.87 or 0.95 instead of 0.8 gained nothing.

## On VMs, no eviction came

At the full width, one VM lost 3 of its 6 cores. The job was 5 to 7 s behind for 25 s, with 8 idle VMs, and the controller rated three nodes at 0.4 to 0.5 (measured).
Its busiest group had a load of 0.71. The stragglers' own variation lowers the saturation against which that is compared, so presumably it showed no idle capacity; the log does not have that figure.
A run on real processes then showed a second cause, which may be the only one. Every other evaluation has no new load, and its time was dropped, so the job had to be late for 10 s without a break, not 5 s.

A load below 0.8 now always counts as idle capacity, and the evidence starts at 0.7 of the freshness target, since the move takes 10 s or more.
Deciding after 2.5 s of evidence instead of 5 s was worse, since fewer stragglers were known by then: a backlog of 7.8 M events instead of 5.3 M in one of five simulated cases.
A move in flight still delays an eviction. In a tenth, a scale-up did so for 110 s (measured).

## A sudden straggler among steady nodes

Measured twice on a 32-core machine: `noisy-peak` at a stated utilization of 0.66, on 45 steady nodes, of which one falls to a quarter of its speed and one to 0.45.
The job fell 11 and 12 s behind. In the traced run, the first shift came 9 s after the slowdown:

- Within 2 s the window held 20 epochs. The shifts among them had been decided before the slow node's samples arrived, and no later epoch could start.
- The slow node had a source. Once that was behind, it read its full limit in each epoch, which took 0.43 s.

No eviction came in either run. The mean of 10 s needs 12 s to fall below 0.49, and another move had started by then, so none was chosen. One has since [run at the full size](full-size-release.md), in 81 s.
A source that limits its reads by its own time per record would keep the epochs moving. That is not built.
