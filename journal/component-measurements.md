# Measurements of single components

These runs were reported in the manual's pages. [Results](../docs/results.md) has the current figures.

## Command response times

CPU time of the command, interpreter start-up included. Each is the median of five runs, measured with
`python -m benchmarks.command_times 1000` on a busy 8-core machine, with a directory store.

| Command | Input | CPU time |
| --- | --- | --- |
| `submit` | 3 or 40 operators, alone or beside 1,000 jobs | 0.6 s |
| `submit` | 133,000 lines of shipped modules | 4.7 s |
| `status` | 10 jobs | 0.26 s |
| `status` | 1,000 jobs | 0.32 s |

## Connector throughput

Measured once with `python -m benchmarks.infrastructure connectors`, on records of five fields, on a busy 8-core machine.

| Connector | One worker |
| --- | --- |
| `JsonLinesSource` | 490,000 records per CPU second |
| `PostgresSink`, local server, 10,000 rows per checkpoint, no index | 93,000 rows/s |

## State store

One store alone, measured with `python benchmarks/state/measure_store.py updates` on a 32-core machine, as the median
and range of 3 runs. Updates include encoding the checkpoints, but not uploading them.

| Keys | Each update | M key updates per CPU second | MB per checkpoint |
| --- | --- | --- | --- |
| 1 M | Increments a counter | 7.6 (5.9 to 8.0) | 2.6 |
| 3 M, in a checksummed file | The same | 5.1 (3.4 to 5.6) | 2.9 |
| 330,000 | Also reads 64 bytes | 2.6 (1.8 to 2.9) | 1.1 |
| 200,000 | Also reads and rewrites 3 bytes | 2.4 (1.4 to 2.4) | 0.5 |
| 100,000 | Also reads and rewrites 1 KB | 0.24 (0.19 to 0.27) | 16 |

Measured on a busy 8-core machine, with `python -m benchmarks.state.NAME`:

| Name | Case | Result |
| --- | --- | --- |
| `measure_recovery` | 4 survivors replay on a lost worker's 156 MB; 3 runs | 155 to 158 MB read in 104 to 144 requests |
| `measure_recovery` | A peer copy of 39 MB, both sides in one process; 3 runs | 0.29 to 0.39 s |
| `count_requests handover` | One worker's restore after each of 9 back-to-back rescales, 7 MB on 6 to 12 workers | 20 requests on average, at most 38 |
| `count_uploads` | 0.15 events per key and checkpoint, steady and with a rescale every 26 checkpoints | 18 and 20 bytes per changed key; 11 and 17 segments per worker |
| `count_uploads` | The same at 0.03 | 31 and 43 bytes; 10 and 16 segments |

### State beyond the page cache

30 GB on 3 nodes, scaled up to 4, with the files evicted from the page cache every 2 s. All nodes and the checkpoint
store share the one disk of a 32-core machine.

```sh
python benchmarks/state/measure_cluster.py --key-count 9800000 --key-groups 512 --memory-mb 2048 \
  --evict-interval-s 2 --duration-s 50 --rescale-interval-s 5
```

In 3 measured runs the rescale paused commits for 0.11, 0.50 and 1.6 s, and output was at most 1.9, 5.6 and 7.4 s
behind. Each record reads from the disk, which the new node's download also uses.

### Disk space

Measured with `python -m benchmarks.unusual_scenarios bench --cases small-nodes --output DIR` on an 8-core machine
shared with other work, a job that rewrites 1,000 values of 100 kB a second used 87 to 93% of a 50 MiB disk in 3 runs.

## Size and hardware of the wide job's first runs

| | `largest-job.toml` | Steady load | A day with faults |
| --- | --- | --- | --- |
| Subtasks | About 3,000 | 3,011 | 637 to 3,431 |
| Worker processes, nodes | About 3,000 on 750 | 502 on 63 | One per subtask, on 14 to 73 |
| Events/s | 1,500,000 | 225,000 | 36,000 to 180,000 |
| Operator cost | × 1 | × 1 | × 9 |
| State | 2 TB | 2.7 GB | 2.7 GB |

All hosts are VMs with 8 vCPUs and 32 GiB. One more runs etcd, the controller, two coordinators and `bench`, and another
runs MinIO. Connections between the roles use TLS; MinIO uses HTTP. The network is tunnelled, with a round trip of at
least 2 ms, and the tunnels use up to about one vCPU of each host. Processor speed can differ by a factor of 2, and some
hosts lose several vCPUs to other guests (steal time).
