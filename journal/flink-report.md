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

Most of the gain is the higher utilization that the policy chooses.

With its target at 0.85, the Apache autoscaler uses 11,441 to 11,574 slot seconds (three seeds), and 11,126 to 11,294 if its band
also moves to 0.75 to 0.95. All runs were within 5 s. A fluid model of the job guided these steps:

| streamscale | Model | Measured |
| --- | --- | --- |
| Utilization 0.9, reached after 3 hours | 10,450 | 10,544 |
| 0.93 alone; 1.5 hours alone | 10,300; 10,360 | |
| 0.93 after 1 hour | 10,080 | 10,347; 10,354 |
| A group joins a scale-up only if that adds few slots; sizes are rounded to the nearest | 9,930 | 10,358; 10,305 |
| A rise between two samples must exceed their noise (1750eac) | 9,930 | 10,410; 10,251 |

The last two steps gained nothing on seed 12 that the model promised. Noise at the first peak undoes a scale-down there, which
delays every scale-down of the night. The result is 9 to 11% below a target of 0.85, and 8% below the moved band.

We expected Flink's subtasks to saturate at a busy fraction of 1, which would have justified 0.95. Measured on a busy machine, 5, 10
and 16 subtasks reach a mean of 0.98, 0.95 and 0.92, so we stopped at 0.93.

## Flink 2.1

Flink 2.1 applies new requirements only after a checkpoint, so with 10-minute checkpoints the 300 s timeout withdrew them.
A longer timeout would have left an overloaded job waiting for up to 10 minutes. `--apply` triggers a checkpoint instead.
