# Fault runs before the term-keyed log

The methods are in [Guarantees](../docs/guarantees.md). The coordinator's seeded interleavings broke no promise in
10,000 seeds with 160,000 rescale requests (simulated).

## Fault scenario

Measured at commit `2890868` in one run of `streamscale bench scenarios/faults.toml` on an 8-core machine shared with
other work. There was no violation, freshness peaked at 6.0 s, and the longest pause of a rescale without a fault was
0.23 s.

| Fault | Longest gap between commits, at a 1 s interval |
| --- | --- |
| Coordinator killed during a rescale | 1.2 s |
| Coordinator partitioned during a rescale | 3.8 s |
| Node killed and wiped during a rescale | 1.3 s |
| Node paused during a rescale | 3.1 s |
| Node partitioned while all controllers are down | 3.2 s |
| Controller or etcd leader paused during a rescale | 1.2 s |

## Fault campaign

Measured at commit `71e4b98` with `python -m benchmarks.fault_campaign` on a three-member etcd and MinIO: seeds 12 to
51, and seeds 0 to 5 with `--faults-per-run 16`. Eleven clusters at a time ran on a 32-core machine shared with other
work, at a load average of up to 67.

411 faults fired, 269 of them during a rescale (69 in reserve, 72 in prefetch, 73 in switch and 55 in commit). The
output of all 32.7 M events was right, and there was no other violation. Output always resumed within the target of
10 s, and freshness peaked at 13.6 s. Faults can overlap, and then share a gap.

| Role | Action | Faults | Median gap (s) | Longest gap (s) |
| --- | --- | --- | --- | --- |
| controller | kill | 26 | 1.2 | 2.4 |
| controller | partition | 26 | 1.2 | 6.4 |
| controller | pause | 25 | 1.2 | 4.9 |
| controller | wipe | 21 | 1.2 | 3.4 |
| coordinator | kill | 27 | 1.4 | 3.8 |
| coordinator | partition | 26 | 3.5 | 4.2 |
| coordinator | pause | 27 | 3.4 | 4.3 |
| coordinator | wipe | 28 | 1.4 | 7.1 |
| metadata | kill | 25 | 1.2 | 1.7 |
| metadata | partition | 26 | 1.2 | 3.4 |
| metadata | pause | 24 | 1.2 | 6.2 |
| metadata | wipe | 25 | 1.2 | 2.1 |
| node | kill | 26 | 1.3 | 4.4 |
| node | partition | 27 | 3.7 | 7.4 |
| node | pause | 25 | 3.8 | 7.1 |
| node | wipe | 27 | 1.2 | 4.1 |

## Promise check

Measured at commit `6cf7e96` with `--runs 8 --faults-per-run 120 --first-seed 410`, on a 32-core machine with 62 GB,
in 12 minutes. Its cores were 85% busy during the overlapping faults. MinIO's trash was emptied every 5 s to save disk
space. The [journal](promise-check.md#runs) lists all runs, the failed ones included.

| | |
| --- | --- |
| Faults | 1,016: 709 during a rescale, 705 during another fault, 56 isolated, 16 of all processes at once |
| Completed rescales and migrations | 1,852 live, 294 by restart |
| Prefetch rounds | 446 from the checkpoint store, 140 from the old owners |
| Assignments with several workers of the job on one node | 2,361 of 2,811 |
| Events, output records and PostgreSQL rows | 4,415,000, 35,762,058 and 8,829,994 |
| Highest latency under steady load | 4.2 s for the autoscaled job, which starts one subtask short; 2.2 s for the others |
| Longest gap in output | 3.7 s, after a node was paused |
| Longest time to catch up at the start of steady load | 12.5 s |
| Violations | 0 |

## Power loss

Measured at commit `6cf7e96` on an 8-core machine shared with other work: 20 power losses, 142,058 events, no violation.
