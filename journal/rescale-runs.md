# Rescale and recovery runs up to b37c352

Measured on a 32-core AMD EPYC machine with one disk. The checkpoint store is a directory unless stated, and no state
left the machine. The job is that of `scenarios/state-move.toml`: 3,000 bytes per key, Zipf keys, 20,000 events/s or
more, 80 µs per record, 1 s checkpoints, and 3 or 4 subtasks. Every streamscale run had zero violations.

The *pause* is the longest gap between commits minus the checkpoint interval. The *handover wait* is the longest time
for which a new owner's input waited at the switch.

## Beside Flink, at 3 GB

One run of `python -m benchmarks.flink.state_move --flink-rescale-pairs 2`, which runs Flink and then streamscale.

| Figure | streamscale | Tuned Flink 2.4, median (range) |
| --- | --- | --- |
| Rescale pause | At most 0.06 s, 6 rescales | 2.60 s (2.01 to 3.22), 4 rescales |
| Gap in record processing | See the handover wait in the next table | 1.54 s (1.23 to 2.15) |
| Pause after SIGKILL of one of three nodes | 0.08 to 0.11 s, 3 kills | 2.30 s (1.76 to 2.31), 3 kills |

streamscale's freshness peaked at 1.3 s in the rescales, and at 2.5 s after the kills. Flink's figures vary between
runs: its [best medians](live-rescale.md#runs-beside-flink) were 2.05 s for a rescale and 0.82 s for a kill.

## By size and load

Unless stated, a row is one run of `python benchmarks/state/measure_cluster.py`, with 4 or 5 s between rescales.

| Case | Options | Rescales | Pause | Handover wait | Prefetch |
| --- | --- | --- | --- | --- | --- |
| 0.3 GB | `--key-count 100000` | 7 | 0 to 0.080 s | ≤ 0.008 s | 0.1 to 0.4 s |
| 3 GB | | 6 | 0 to 0.053 s | ≤ 0.014 s | 1.0 to 2.4 s |
| 30 GB on nodes of 2 GB | `--key-count 9800000 --key-groups 512 --memory-mb 2048` | 1 | 0.055 s | 0.023 s | 55 s |
| The same, uncached; 3 runs | also `--evict-interval-s 2` | 7 | **0.19 to 6.3 s**, median 0.60 s | ≤ 0.57 s | 22 to 30 s |
| 1 GB, each record rewrites its key | `--state-bytes 1000 --update-bytes 1000` | 7 | 0.002 to 0.096 s | ≤ 0.021 s | 0.9 to 1.7 s |
| 3 GB, 3 subtasks at 113% load, with a backlog | `--cost-us 170 --backlog 100000` | 5 | 0 to 0.12 s | ≤ 0.22 s | 1.6 to 2.5 s |

A node's memory limit does not cover the machine's page cache, which could hold all 30 GB. The uncached run evicts the
value files and segments every 2 s. Record reads, prefetch and checkpoints of all nodes then share the one disk. It
misses the target of 0.25 s, and its freshness reached 17 s. The first rescale pauses longest, for up to 12 s in
[other runs](live-rescale.md), and the cause is unknown. Nodes with a disk each were not measured at this size.

## On MinIO, at 3 GB

`python -m benchmarks.with_minio COMMAND` runs a command against a MinIO server on the same machine. Each row is one run.

| Command | Events | Pause |
| --- | --- | --- |
| `measure_cluster.py --duration-s 50 --rescale-interval-s 4` | Its last 6 rescales | 0.007 to 0.086 s |
| `measure_cluster.py --duration-s 110 --rescale-interval-s 0 --kill-interval-s 13` | 8 SIGKILLs, each of a node with a third of the state | Median 0.08 s, at most 0.44 s |
| `streamscale bench scenarios/state-move.toml --output DIR`, sharing the machine with other work | 6 rescales | At most 0.22 s |
| The same on an overloaded 8-core machine | 6 rescales | At most 0.40 s, which misses the target |

Freshness after the kills was at most 2.9 s. AWS S3 has a longer latency than a local MinIO, and was not measured.

## On a store with limited bandwidth

A proxy limits MinIO to 4.5 times the job's delta rate. Each row is 3 runs, on 4 cores that were 60 to 90% busy with
this and other work.

| Job | Largest freshness | Pause | Prefetch |
| --- | --- | --- | --- |
| 53 MB, 18 and 12 subtasks, 6 MB/s | 2.8 to 3.2 s | At most 1.3 s | 0.2 to 1.5 s |
| 1 GB, 6 and 12 subtasks, 45 MB/s | 3.5 to 3.9 s | At most 1.8 s | 31 to 41 s; two were unfinished after 42 and 46 s, when the run ended |

Output stays fresh, but the pause misses its target. With the cores overloaded, the second job
[passed 5 s in 3 of 8 runs](store-bandwidth.md#reproduction).

```sh
run() { python -m benchmarks.with_minio --bandwidth-mb-s "$1" --unlimited-mb "$2" \
            python benchmarks/state/measure_cluster.py --zipf-exponent 0.5 --node-slots 3 --cost-us 300 \
            --selectivity 0.01 --other-parallelism 12 --duration-s 100 "${@:3}"; }
run 6 55 --key-count 200000 --state-bytes 200 --key-groups 512 --parallelism 18 --rescale-interval-s 20
run 45 1100 --state-bytes 1000 --update-bytes 1000 --rate 10000 --parallelism 6 --rescale-interval-s 8
```
