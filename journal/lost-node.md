# One lost node, with per-record functions

## Question

Does a job at the default utilization stay at most 8 s behind, and at most 10 s over its target, when one machine goes silent? If not, only the lost workers would have to be replayed.

## Method

`python -m benchmarks.with_minio python -m benchmarks.lost_node --output OUT --duration-s 68` runs the 40-operator graph with per-record functions that rewrite 64 bytes of their state,
at 4,000 events/s on 25 nodes of 2 slots, with 1.5 GB of state and S3's latency. Costs wait while they hold the GIL. The job is new, so the policy sizes it for 0.75. One node is stopped by SIGSTOP after 35 s.

## Result

**Only one of six runs answers the question.** In the other five, the 32-core machine's host withheld 200 to 1,200 CPU seconds, and the job was 6 to 19 s behind and falling back before the loss.
The first three of those also had 2.5 times the rate and values of up to 15 kB, so the host may not be their only cause. All output was right in all six. Measured:

| Seconds after the last commit | The run that kept up (29 CPU seconds withheld) | The other five |
| --- | --- | --- |
| Node declared lost | 1.12 | 0.36 to 1.64 |
| Deployed | 1.39 | 0.56 to 2.68 |
| All rows loaded | 1.72 | 0.80 to 3.48 |
| First commit | 2.18 | 1.27 to 4.79 |
| Largest lag, from 2.1 s before the loss | **5.1** | 17 to 38 |
| Time over the target | **0.1** | The whole run |
| Lag back at 2.2 s | After 18 s | Never |

Detection is half of the gap, and the restore 0.3 s. The lag then fell by 0.24 s per second, where workers at 0.75 allow 0.33. The two lost subtasks restarted on idle slots within the recovery,
and no rescale followed. A wide group without idle slots gives a lost subtask to 34 or more survivors in the same step, so that none grows by over 3% ([restore-spread.md](restore-spread.md)); this run did not exercise that.

## Decision

Replaying only the lost workers is not built. It would save the deployment and the repeated epochs, which is at most 1.1 s of the gap here, and none of the detection.

The largest lag was the steady lag plus the gap plus 0.8 s. If that holds, the limits need a largest lag of at most 7.4 s at a utilization of 0.75, and 6 s at 0.9 (calculated). With the gap of 4.9 s
that was measured on virtual machines, that leaves a steady lag of under 2 s. So the target is open at that size, and the next measurement is the coordinator's recovery trace there, in a job that keeps up.

## Also seen

- On the starved machine, the default policy grew the late job to 46 to 80 nodes, at mean utilizations of 0.19 to 0.60, and it did not catch up.
- A job on 5 or 8 nodes whose groups have one subtask did not catch up within 30 s, on 2 saturated cores. Its survivors were full, and a replacement takes 120 s.
