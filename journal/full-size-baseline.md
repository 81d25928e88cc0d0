# The largest job at full size: where the time went at 90de64f5

Until these runs, `largest-job.toml` had run only in the simulator, which predicted a saving of 53% and fresh output throughout.
The question for real machines was whether it keeps up. **It did not**, at full size or at a tenth.

Every figure is measured, in one run, unless it is marked. The machines are virtual, share their hosts, have a tunnelled network,
and differ in speed by up to a factor of two. Both runs play the evening peak in real time, with a target utilization of 0.75 and idle
machines that are usable at once. [The manual](../docs/bench.md#the-largest-job) has the commands.

| | Full size | A tenth, with real CPU cost |
| --- | --- | --- |
| Job | 3,097 subtasks, 2.02 TB, 1.5 M events/s; operators wait instead of computing | 320 to 392 subtasks, 202 GB, 150,000 events/s |
| Machines | 155 in use and 17 idle, with 6 cores and 20 slots; 79 for MinIO | 80 to 98, with 4 cores and 4 slots; 13 for MinIO |
| **Throughput** | **785,000/s** | **122,000/s** |
| Task time per event, slow machines included | 1.69 ms | 1.80 ms |
| Limit: the slots divided by that time | 1.81 M/s | 215,000/s |
| Freshness | Never within 5 s; 90 s at the end, without a scale-up | 99 s after 300 s, although it grew to 97 machines |
| Output | Correct for all 269,936,714 events | Unchecked, because the run was stopped |

## One checkpoint

The seconds from the start of a checkpoint's epoch until 50%, 90% and all of the machines had finished each stage of the deepest path.
They are means over 45 s at full size, and over 120 s for the tenth.

| Stage | Full size | A tenth |
| --- | --- | --- |
| Source and `parse` | 0.02 / 0.04 / 0.12 | 0.08 / 0.11 / 0.20 |
| `deduplicate` | 0.20 / 0.23 / 0.36 | 0.30 / 0.37 / 0.72 |
| `sessions` | 0.42 / 0.45 / 0.53 | 0.83 / 0.89 / 1.19 |
| `enrich` | 0.60 / 0.62 / 0.79 | 1.26 / 1.28 / 1.36 |
| `branch0_state0` | 0.88 / 0.90 / **2.13** | 1.45 / 1.50 / 1.69 |
| `branch0_state1` | 2.25 / 2.27 / 2.37 | 1.80 / 1.84 / 1.99 |
| `branch0_state2` | 2.46 / 2.48 / 2.53 | 2.08 / 2.10 / 2.14 |
| `branch0_state3` | 2.62 / 2.64 / 2.70 | 2.24 / 2.27 / 2.35 |
| Uploads of all branches | 2.69 / 2.72 / 2.91 | 2.00 / 2.44 / 2.68 |
| **Commit** | **3.00** | **2.74** |
| Limit: eight median tasks, an upload and a log entry | 0.8 | 0.9 |
| Sum of the long tails, from 90% to the last | **2.1** | **1.5** |

## A worker's time

| Mean over the same periods | Full size | A tenth |
| --- | --- | --- |
| The operators' functions | 38% | 52% |
| The engine in tasks: state, sorting, encoding | 5% | 5% |
| **Waiting for the previous stage or the next epoch** | **57%** | **43%** |
| In addition: CPU time of the threads that send and upload | 2.5% | 2.7% |
| A machine's disk utilization; the data that it sent | 2%; 11 MB/s | Under 1%; 2 MB/s |
| Cores used by the coordinator; by the controller | 0.65; **0.98** | 0.57; 0.10 |

## Why the last machines were last

They were slower; they did not have more work. Their hosts took up to half of their CPU time, so their tasks lasted 1.5 to 2.4 times as long.
At full size, the same two machines were last in 64% of the stages. In the tenth the slowest machine changed all the time: none was last in
more than 6% of the stages, and no worker was more than 84% busy on average.

[`node-speeds.csv`](../scenarios/noisy/node-speeds.csv) is the ratio of CPU time to wall-clock time in the tenth's tasks, by second, for 79
machines. The mean is 0.89, and the mean of each second's minimum is 0.45. A sample has few tasks, so it overstates the variation within a second.

## Faults and moves

| Event | Full size: 50% / 90% / last | A tenth | Limit |
| --- | --- | --- | --- |
| A destroyed machine, counted from the last commit: deployed | 2.8 / 3.1 / 4.3 s | 1.4 / 1.5 / 1.8 s | 1.2 s |
| The first keyed stage runs again | 4.8 / 12.5 / **19.0 s** | | 2 s, for 87 MB per survivor |
| The first commit | **21.5 s** | 3.7 s | 3 s |
| A migration | 13 GB: reserve 2.9 s, prefetch 2.1 / 8.0 / 13.2 s, switch 2.9 s | 14 in a row, of up to 24 GB, in 7 to 41 s; the two scale-ups in 35 and 41 s | 1.5 s, for 145 MB per machine |

The last workers of that recovery started 16 s after their input had arrived. Their restore is the likely cause, but it was not traced.

## What limits these figures

- An attempt to keep virtual CPUs from halting, with busy loops of idle priority, failed. The loops ran in the first 95 s at full size.
  The tables exclude that period, but it left a backlog and low speed estimates.
- At full size, autoscaling was paused for 167 s, and the rate was at 30% for 200 s.
- A busy host delays waiting operators more than computing ones, and waiting operators hold no GIL.
- A worker creates a client for each of the 156 store servers when it first uses it.

## 4,000 jobs

A day in 480 s with real CPU cost, on up to 41 machines of 4 cores and 4 slots. Every 40th job's output was checked, and was correct.
The compressed day overstates the lag of large jobs, and some jobs were still paused during its first third.

| | Measured | Limit |
| --- | --- | --- |
| Node seconds; the saving against 33 nodes | 11,699; **26%** | 76%, with fully busy nodes |
| Nodes at night | 19, half idle, because a worker reserves 64 MiB and uses about 20 | 4 |
| The workers' cores at night; at the peak | 36; 76 | 16; 55, the jobs' own cost |
| Freshness: median; p99; the worst job | 1.0 s; 3.6 s; **within 5 s for 27% of the time** | |
| Jobs that were late at some time; migrations; reversals | 573; 2,077; 14 | |
| The controller | **Saturated one core**, and lost its lease four times while its host ran at half speed | |
| Submitting all jobs, with a patched search; unpausing them | 144 s; 210 s | |

## Reproducing it on one machine

`scenarios/noisy/noisy-peak.toml` is a twentieth of the job on those speeds, with 39 to 52 nodes. A first version slowed only the operators'
waits. In the first 150 s of alternating runs on 32 cores, all with correct output:

| | Share of the input processed | Lag at the end |
| --- | --- | --- |
| 90de64f5 | 78, 75, 76% | 41, 54, 44 s |
| About three times as many epochs in flight | 73, 65, 68% | 42, 56, 55 s |

So a deeper window makes it worse. In each run of 90de64f5, the controller also released or cancelled 9 or more nodes while the lag was over 15 s.

`cluster.node_speeds` replaced that version, since a slow machine also slows the engine and the agent that must hand its load over.
It sends SIGSTOP and SIGCONT to each node's process group, because a CPU quota needs root and cannot slow a wait. A sleep would overlap a stop, so waiting
operators add their node's stopped time. Over 10 s on 42 nodes, the share of the time in which a node ran was within 0.02 of the file for 38
nodes and within 0.10 for all; the two periods were aligned only to about 1 s. The player used 0.45 cores, most of it in the kernel.

How quickly must load follow these speeds? A **simulated**, uncalibrated model of the tenth, in which moves are free, gives this p99 freshness:

| Shares follow speeds | At a mean utilization of 0.6 | 0.7 | 0.8 |
| --- | --- | --- | --- |
| Never | 8.1 s | 45 s | 88 s |
| After 20 s | 4.4 s | 10 s | 33 s |
| After 5 s | 4.2 s | 5.4 s | 11.5 s |
| After 2 s | 3.6 s | 4.9 s | 7.3 s |
| After 1 s | 3.4 s | 4.3 s | 6.2 s |
