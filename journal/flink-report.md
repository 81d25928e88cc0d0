# Predicting a Flink fleet's saving

The engine's simulator packs subtasks onto shared slots and nodes, which Flink does not. Two designs were considered:
subtracting that packing from a normal simulation, or running the Flink backend's own decision code (`JobAutoscaler`, then
`fit_decision`) against the simulator's dataflow. Only the second counts slots and skips restarts as `--apply` does, so only
it was built.

Each row is one compressed day of `python -m benchmarks.flink.day --policies default` on Flink 2.4 with Prometheus.

| Traffic taken from | Machine | Predicted | Achieved | Rescales predicted, achieved |
| --- | --- | --- | --- | --- |
| The rescaled job itself | 8 cores at a load average of 120 | -58.3% | 22.4%, never fresh | 14, 4 |
| The rescaled job itself | Quiet 8 cores | 46.6% | 51.9% | 25, 27 |
| An equal job that is never rescaled | Quiet 8 cores | 50.2% | 51.8% | 26, 29 |

The first run measures the machine: restarts took 17 s. In the second, each restart left a dip of up to 37% in Prometheus'
rate. The replay scaled down into a dip and then up for the backlog. A user's job is not being rescaled, so the third run is
the case that the report is for. A history with many restarts still understates the saving.

## Against the Apache autoscaler

Its best known tuning (target 0.75, band 0.65 to 0.9, no alignment) ran beside `--apply` with defaults, on another curve.

| Commit, seed | Apache: slot seconds, rescales, within 5 s | streamscale |
| --- | --- | --- |
| 177d9ad, 12, load average 120 | 21,667, 6, 36% | 29,749, 2, 0% |
| b6a2703, 12 | 12,309, 18, 100% | 10,568, 30, 100% |
| 92d4810, 13 | 12,187, 17, 100% | 10,524, 29, 100% |

Most of the gain is the higher utilization that the policy chooses. Apache was not tried with a target above 0.75.

## Flink 2.1

Flink 2.1 applies new requirements only after a checkpoint, so with 10-minute checkpoints the 300 s timeout withdrew them.
A longer timeout would have left an overloaded job waiting for up to 10 minutes. `--apply` triggers a checkpoint instead.
