# The phases, faults and limits of the promise check

`benchmarks/promise_check` tests the [guarantees](../docs/guarantees.md) from a client's side, with an oracle that shares no code
with the engine or with `bench`. It needs root, `ip`, and 8 cores per run.

```sh
sudo python -m benchmarks.promise_check --output /tmp/promises
```

Each run starts a three-member etcd, MinIO, PostgreSQL, two controllers, three coordinators and up to seven nodes. Each
role has its own network namespace, and each node its own file system. Seven jobs read the same skewed and partly late
events from JSON Lines files: a diamond with re-keying, a window, timers, and file and PostgreSQL sinks; an autoscaled
job; a job with more state than one node's disk; three small jobs; and a ledger with 3.6 KB values that change in
small parts, calls that fail into dead letters, and a join with a second source whose prices expire by timers.
Three more cover collections, expiry, processing timers and a combined window; Kafka to Kafka, with an async function and a slow subtask
that keeps changing; and `JobSource` to rolled files. In all but that Kafka job and the autoscaled one, most [shifts are random](promise-check-shifts.md).

| Phase | Rate, relative to `--rate` | What happens |
| --- | --- | --- |
| Steady load | 1 | No fault or request, until 20 s after all jobs have caught up |
| Overlapping faults | 0.2 to 2 | A seeded fault of 0.1 to 40 s about every 3 s. A client keeps requesting rescales, new bounds, upgrades, rollbacks, cancellations and drains |
| Steady load | 1 | As above |
| Isolated faults | 1 | One fault at a time, for 11 s. These include the loss of a node or coordinator while all controllers, or all of etcd, are down |

| Fault | Targets |
| --- | --- |
| Kill, wipe, pause | Workers, roles, servers, or all processes at once |
| Dropped packets | Of a role: both ways, one way, or only with MinIO, etcd, PostgreSQL, the coordinators or other nodes |
| 10 to 60% of normal speed | A node or a coordinator |
| Full disk | A node, MinIO or the file sink |
| Flipped bits | All files of a node |
| Failover | PostgreSQL continues from a copy that lacks its last seconds |
| Costly burst | 60 events of one key take 50 ms each, so that the ledger abandons an epoch |
| Directly after a shift | Its lender, its borrower, the path between them, or its coordinator; also between the two switches of a scale-up |
| Rotation | An input file, by renaming or `copytruncate` |
| [Restore](../docs/backup.md) | Both stores, only etcd, or an empty etcd |

## Checks

| Promise | Check |
| --- | --- |
| P1, P2 | `read --follow`, the files and PostgreSQL have each record once, in order per key and partition, with a digest of the key's history. Each event is in one window or dead letter, and in one timer result |
| Event time | No window closes and no timer fires before an event, unless earlier events of its own partition allow that. A timer may also fire at a record of its key that is `max_delay_s` past it |
| Replay equality | Each row of the join equals that of one pass over both inputs in time order |
| Output never changes | A final `read` equals what `read --follow` printed. Files keep their content. Each query of PostgreSQL sees a growing prefix of every key. A restore replaces only output from after its backup |
| Retention | With a retention of 60 s, old output expires, and a final `read` covers the last 60 s |
| P3 | Parallelism is within bounds that the client set, and changes only by rescales that do not overlap and are not aborted. Records carry process IDs: a forward link stays in one worker, and no more workers run an operator than the log says |
| Reports | `history` agrees with the log. Completed and aborted rescales have a pause and a lag window |
| One outcome | Each rescale ends in the log, and has an outcome in `history` that never changes |
| P5 | No rescale puts more state on a node than its disk holds. The policy resizes no job that has had a node silent for 5 s |
| Liveness | Within 90 s of a fault, all jobs catch up. Accepted bounds take effect. Cancelling all jobs releases all nodes |

An overloaded machine can fail the following, so they are reported separately, with its CPU utilization:

| Promise | Check |
| --- | --- |
| P4 | Under steady load, from when a job is first within 3 s of its input, each record reaches `read`, the files and PostgreSQL within 5 s of its event's fsync. A window or timer counts from the event that makes it due |
| Catching up | Before that, and after an isolated fault, lag grows by at most 10 s, and then falls by at least 0.25 s per second |
| Gap in output | No job's output stops for over 10 s after the overlapping faults or an isolated one. For a fault of a node or coordinator, the limit is 6 s |
| Reported freshness | `status` is never over 1 s below the lag that a client sees, allowing `read` 1.5 s to print. The time at which a checkpoint was submitted separates an understatement from a delay of the reader. Under steady load it calls no fresh job lagging |
| Aborts | A rescale is aborted only within 10 s of a fault or request |

A job may wait for the following faults, so its gap counts from their end:

| Fault | Jobs |
| --- | --- |
| MinIO, a node's full disk, or all processes | All |
| PostgreSQL or the file sink's disk | The job that writes to it |
| A node, while all controllers or all of etcd are down | The job with large state, which may need a new node |

## Power loss

```sh
sudo python -m benchmarks.promise_check.power_loss --output /tmp/power-loss --count 20 --seed 1
```

This runs seven of the jobs on SQLite and a directory store, as `streamscale up` does. While the client sends its
requests, it kills all processes, discards the unsynced writes of their ext4 file system, and starts the cluster again.
All output that was visible before must still be there, and the checks of P1 and P2 must pass.

## Not covered

- The replay of a rare race: a seed fixes the random draws, but not the timing.
- Several machines, high rates and wide jobs. Operators have at most 4 subtasks, and are busy by sleeping.
- Lost unsynced writes of etcd, MinIO or PostgreSQL, and most missing syncs of a directory.
- Gaps during the overlapping faults, and the accuracy of the reported pauses and lag windows.
- Lateness in a partition that is created during the run.
- Faults of the Kafka broker, Parquet, Flink, TLS, clock skew, partial packet loss, corrupt store objects, `rollback --state` and code that fails its job.
