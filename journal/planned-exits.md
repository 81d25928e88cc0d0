# Planned exits repeat no work

## Problem

A drain that missed its timeout ended like a crash: the job lost the work since its last checkpoint. That happened whenever the controller was busy or down, another rescale was in
flight, or the state was too large to prefetch in 25 s. The controller also did not know the deadline, so it loaded the survivors to 100% at once even if a notice of 120 s left time for a
replacement. Stopping a coordinator, or moving a shard, rolled its jobs back too.

## Design

| Option | Decision |
| --- | --- |
| Make the live rescale meet the deadline: withdraw other rescales, and prefetch without pacing | Not built. It still needs a controller, a plan and time in proportion to the state |
| The coordinator stops the job after a checkpoint, and recovers it without the node (chosen, as the last 5 s of a drain) | It needs no controller, and its time does not depend on the state, since restores are lazy. Survivors [preload](early-restore.md) while the pipeline empties |
| A new coordinator resumes the running attempts | Not built. Agents would have to retransmit, and the successor to rebuild every open epoch |
| Jobs stop after a checkpoint before their shard moves (chosen) | The same mechanism. The slowest job delays the others by up to 2 s |

The agent decides when its last 5 s begin, so that no clock is compared. The controller does compare clocks to find the last 25 s, in which survivors take the load even if they are busy.
An error there costs only the live move.

Output still pauses for the launch and one passage through the pipeline. The gain is the detection and the repeated work.

## Spares

The spare pool assumed one loss per node and year. It now counts each node that disappears or must be drained without the controller having released it, with the old rate as one prior
observation and as the minimum. Losses within one start-up time count once. The number of spares is logarithmic in the rate: 100 nodes that lose one every two hours hold one or two more.

## Result

36 jobs on 7 nodes at a stated utilization of 0.9, with three etcd members, MinIO at S3's latency, and machines that start in 60 s. Measured once each on 5 shared cores; all output was right.
The earlier figures are from the same harness, with other notices, on busier cores, and without this release's changes to the controller, so they do not isolate this change.

| Case | Time over the target in the worst job, at 90de64f5 | Now | Largest lag | Jobs that needed the last 5 s of a drain |
| --- | --- | --- | --- | --- |
| Two spot machines, with 30 s of notice | 23 s | 0 | 2.0 s | 1 |
| A rolling restart of etcd, the controllers, the coordinators and four of the seven agents, with no spare machine | Over 100 s | 0 | 4.9 s | 5 |

A coordinator's exit left the jobs up to 4.7 s behind: 0.7 s for the last checkpoints, 1 s for the takeover, and then the launch and the catch-up. A standby for every shard would shorten the takeover.
