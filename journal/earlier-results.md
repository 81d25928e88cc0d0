# Results of releases 0.1 to 0.5

These sections were in the manual until release 0.6. [Results](../docs/results.md) has the current figures. "Now" is release 0.3, and "0.2" its predecessor.
"Unreleased" is a build between 0.5 and 0.6. Figures are measured in one run unless they are marked otherwise, and semicolons separate runs. **Bold** figures miss their target.

## Real jobs

`python -m benchmarks.fleet` plays a day in 20 minutes through six per-record telemetry jobs, on an 8-core VM with default
settings. Sizing for the peak takes 14,400 node seconds, and perfect sizing at 0.75 about 8,800. Output was over 5 s behind only at
start-up (22 to 46 s) and after the stall (26 to 35 s).

| Node seconds | Now | Saving | 0.2 |
| --- | --- | --- | --- |
| No incident (`--stall-at 1`) | 8,568; 8,911; 9,153 | 36 to 41% | 17,159 |
| One producer stall of 20 s | 8,266; 8,616; 9,849 | 32 to 43% | 21,294 |

With the stall, 0.5 used 10,135 node seconds and was over 5 s behind for 23 s. Release 0.4 used 8,534, and was behind for 161 s.
Those two runs shared a 32-core machine with other work, at different loads.

## Synthetic days

`streamscale bench scenarios/commuter.toml` has a curve that nothing was tuned on. Each of three 8-core VMs ran the four versions
in another order. No run was ever over its target.

| Version | Node seconds | Saving | Longest pause |
| --- | --- | --- | --- |
| Baseline, which restarts to rescale | 2,730; 2,767; 2,749 | 44% | 0.45 to 0.73 s |
| 0.1 | 2,772; 2,772; 2,777 | 43% | 0.05 to 0.17 s |
| 0.2 | 2,500; 2,518; 2,500 | 49% | 0.10 to 0.30 s |
| Now | 2,516; 2,508; 2,511 | 49% | 0.18 to 0.22 s |

On a 32-core machine, `small-jobs` (400 jobs) saves 40.1% of an ideal 46.7%, and is always fresh. `day-cpu`, on pinned cores and
without `target_utilization`, uses 5,669 node seconds and saves 50%, but is only **86.7%** fresh, because one scale-up took 82 s.
In `auto/repeated-spike`, no job was more than 1.6 s behind during the second and third spike.

## Simulated days and incidents

`streamscale simulate`, with default settings and one seed each. The simulator is
[too optimistic about lost machines](#slow-and-lost-machines) in wide jobs.

| Scenario | Node seconds | Seconds over the target | 0.2, in its own simulator |
| --- | --- | --- | --- |
| `incidents/quiet`: 14 nodes | 293,000 | 0 | 294,000; 0 s |
| `incidents/producer-flush` | 285,000 | 308 | 6,082,000; 114 s |
| `incidents/short-burst` | 298,000 | 179 | 7,233,000; 102 s |
| `incidents/one-spike` | 308,000 | 191 | 3,242,000; 237 s |
| `incidents/throttled-sink` | 284,000 | 491 | 8,279,000; 455 s |
| `incidents/long-backfill`: 12 hours of input at once | 214,000 | 1,452 | |
| `incidents/hot-partition` | 389,000 | 0 | |
| `incidents/large-state-morning`: 600 GB | 715,000 | 0 | |
| `incidents/zone-outage` | 34,000 | 67 | |
| `incidents/weekly-event`: 23 days | 6.65 M | 500; none from the third event on | |
| `auto/largest-job-auto`: 40 operators, 1.5 M events/s, 2 TB | 29.65 M | 20 | 28.04 M |
| `auto/fleet-spikes` | 2.40 M | 60 | 2.44 M |
| `auto/live-event` | 462,000 | 0 | 471,000 |
| `auto/window-bursts` | 1.10 M | 0 | 1.08 M |

The simulator assumes equal machines. On real ones the largest job does not keep up, so its simulated node time is no saving.
Of 40 random scenarios with incidents (`benchmarks.random_incidents --seeds 100 140`), **33** meet
their limits on cost and lateness; the worst uses 62% more node time than without its incidents. Of 48 with random spikes, ramps and
outages (`benchmarks.random_traffic`), **29** are 99.9% fresh, against 37 for 0.2: a rare spike no longer holds capacity.

## Slow and lost machines

The 40-operator job of `scenarios/deep/`, on about 10 nodes of a 32-core machine, each confined to its own cores. All but
`deep-slow-node` have a store with S3's latency. [`--pin-cores`, `store_latency_s` and `slow`](../docs/bench.md#conditions) give these conditions.

| Scenario | Seconds over the target | Node seconds |
| --- | --- | --- |
| `deep-slow-node`: one node at half speed for 100 s | 0; 0; 0 | 1,633; 1,610; 1,573 |
| `deep-faults`: one node crashes, and one goes silent | **26.6**; 1.0; 1.2 | 2,454; 2,496; 2,391 |
| `deep-day` | 0; 0, with a p99 of 2.0 s | 1,865; 1,793 |
| `deep-faults-busy`: two lost nodes at a utilization of 0.9 | **32.7**; 0; 7.9 | 2,456; 2,370; 2,431 |
| `deep-slow-node` without `target_utilization` | 0 | 1,642 |
| `deep-faults` without `target_utilization` | **15.7** | 2,447 |

These unreleased runs are at the default utilization, on processes of such a machine. Nodes take 60 s to start. [The journal](rollback-loans.md) has the methods, and runs at 0.9, which miss.

| Event | Largest lag in seconds | Seconds over the target |
| --- | --- | --- |
| One of 24 nodes goes silent, with per-record functions: `python -m benchmarks.with_minio python -m benchmarks.lost_node --output OUT` | 5.1; 5.4; 5.6; 5.6; **9.8** | 0.1; 0.5; 1.0; **15**; **over 29**, on a starved host |
| Two of 40 at once, with 2.3 GB: `streamscale bench benchmarks/lost_twentieth.toml` on MinIO | 5.6 | 0.6 |
| Two waves of spot notices, 30 s before 17% of the nodes end: one job; 36 jobs | 2.1; 1.8 | 0; 0 |
| A rolling restart of etcd and all roles, under 36 jobs | 3.4 | 0 |
| A rolling upgrade in each order: `python -m benchmarks.rolling_upgrade scenarios/upgrade.toml` | 1.6; 1.8 | 0; 0 |

The next runs use [many VMs](../docs/bench.md#on-many-machines). Their network is tunnelled, their processors differ by up to a factor
of two, and 0.2 ran on other VMs.

| Run | Now | 0.2 |
| --- | --- | --- |
| `wide-steady`, 60 VMs of 2 cores: one slowed for 60 s, and one destroyed | **58 s** over, of which 0.5 s for the destroyed one; 54 nodes | 10 s; 51 nodes |
| `wide-day`, on the same | **98.5%** fresh; p99 **5.1 s**; **10,641** node seconds; rescales of up to **6.0 s** | 100%; 3.7 s; 10,710; 7.2 s |
| A day at up to 3,569 waiting subtasks on 90 VMs, at 0.9, with a power loss and a destroyed VM | **77 and 35 s** over (simulated: 5 and 2). Outside them **89.6%** fresh, p99 **7.0 s**. Saves **23.6%** of an ideal 37.6% | At 0.75: about 40 and 60 s; 32.8% |
| A third of that, at 0.8 | **38 and 25 s** over. Outside them always fresh, p99 **3.6 s**. Saves **27.3%** | |
| `many-keys`: per record, 3 million keys on each of 16 one-core VMs, at about 0.75, with one or two destroyed | **226; 227; 228 s** over, until the runs ended. Two runs lagged before any fault, since those VMs saturate from 0.75 | |
| `large-state`, 211 GB on 16 to 20 one-core VMs: scale-up, with nodes that start in 2 s | At most **6.4 s** behind | |
| Its scale-down | At most 2.7 s behind | |
| Its destroyed VM; bandwidth allows a restore in 10 to 14 s | At most 12.8 s behind; 166 s over | |

[The largest job](../docs/bench.md#the-largest-job) ran at its peak on such VMs, whose hosts took up to half of their CPU time.

| Run | Events/s | Freshness |
| --- | --- | --- |
| Full size, release 0.5: 3,097 subtasks and 2 TB | **785,000** of 1.5 M | **90 s** at the end |
| Full size, unreleased but without warm copies: 3,494 subtasks on 175 VMs, from 10 to 45 s | **1.11 M**; about 750,000 during the later rescales | **17 s** after 45 s, and **125 s** after 200 s. A destroyed VM stopped commits for **23 s**, and left 2% of the rate for another **30 s** |
| A quarter, unreleased: 900 subtasks and 504 GB on 45 VMs, with an input of 375,000 | 441,000 to 448,000 under a backlog; about 400,000 with its moves | **20 to 30 s**, after a first move met a starved VM and cost 27 s |
| A tenth with real CPU cost, growing from 80 to 97 VMs of 4 cores, release 0.5; output unchecked | **122,000** of 150,000 | **99 s** after 300 s |
| A tenth, unreleased, on 91 to 97 VMs that lost 3% of their CPU time, at a stated utilization of 0.65 | All; 163,000 under a backlog | Always within 5 s for 95 s, with a p99 of 3.7 s. |
| A VM of such a tenth is destroyed, at a stated utilization of 0.665 and with 19 store hosts ([the journal](replacement-cost.md) has wider jobs, which miss) | All | No commit for 1.6 s, and at most 5.02 s behind |
| A tenth, unreleased but without warm copies, on 88 to 97 VMs at a mean speed of 0.85; output unchecked | **147,000** under a backlog | **24 s** after 110 s |

The largest jobs fall behind on shared hosts, with right output. Every stage waits for its last worker, so a few machines that pause decide the latency
of thousands of subtasks. A recovery also waits until the lost state has crossed the survivors' links. Use hosts with little steal time, and keep spare nodes.

`noisy-peak` replays such speeds for a twentieth of the job on a 32-core machine. Unreleased, in two runs from speed column 0 and one from column 20, it is over its target for 0; **16; 25 s**, and at most 4.9; **8.7; 12.3 s** behind.
It takes **10,119; 10,662; 10,841** node seconds. The first had **12** reversals, and precedes the confirmation of small scale-ups. The job starts too small, and is 9 to 14 s behind when its nodes arrive.
A run beside six busy processes was over for **62 s**. [The journal](costly-moves.md) says what stands in the way.

Simulated through two days with lost nodes (`python -m benchmarks.simulate_largest_job`), a tenth of the largest job (`--fraction 0.1`) uses 52 such nodes and is 99.96% fresh.
That saves **31%** against 76 nodes of full speed, and **38%** against 85 at their mean speed. At full size with `--equal`, it saves 49% against 731 nodes, and is **99.72%** fresh. That run precedes the current policy.

[A busy job's scale-up](../docs/bench.md#a-rescale-of-a-busy-job) by a tenth, unreleased, on such speeds with up to 650 MB per subtask and links of 100 MB/s: the new workers have keyed records after 4.1 s,
63% of their share after 5 s, 87% after 10 s and 95% after 30 s. The job stays within 3.7 s. That is one run on a 32-core machine.

[4,000 jobs](../docs/bench.md#4000-jobs) on such VMs, unreleased, use 14.0 nodes through a day of 20 minutes, and save 58%. The worst job is **84%** fresh, and at most **78 s** behind.
Their 134 PUTs a second cost **91%** as much as their nodes. That run precedes the margin of 12% on shared nodes, the agents' epoch queue and the larger shards. Those give a floor of **17%** (calculated).

`1000-jobs` is a quarter of that fleet in the evening rise, on pinned nodes of a 32-core machine. Unreleased, in three runs, the worst job is over its target for 0; 1.1; 0 s in the rise, and for **3.1; 3.7**; 0 s when a node loses 37% of its speed.
After the loss of one of five or six nodes, with about 330 jobs and no spare node, it is over for **15; 15; 14 s**, and most jobs of the other nodes are late too. Those runs precede the cheaper, paced restarts.

A killed node with 200 JSON jobs of 25 events/s, and an empty spare of 4 cores: some job is over its target for 4.7; 4.5; 4.8 s (22 s in 0.5), and at most 9.6 s behind.
Such a job's worker uses 0.19, **0.41** and **0.53** of the CPU time of 0.5 at 0, 25 and 250 events/s. That is one run of 16 jobs of each version, on the same two cores.
In a fleet, a Kafka job of 20 events/s holds 7 connections to 3 brokers, and sends 20 Fetch, 1.7 ListOffsets and 0.35 Metadata requests a second (`python -m benchmarks.kafka_requests`).

## Promises

The [promise check](../docs/guarantees.md#promise-check) of 0.5 ran seeds 1009 to 1011 and 4001 to 4006 on a 32-core machine, three at a time, at 1,000 events/s each.
Through 1,008 faults and 2,871 completed rescales, 52 million output records had no correctness violation, and none took over 4.2 s under steady load.
An isolated fault stopped output for at most 4.3 s, and a coordinator's for 2.5 s. A run with 20 power losses had no violation.

Seeds 4004 and 4005 **failed** on one timing finding each: `status` said 5.3 s for a lag of 2.0 and 1.5 s. The cause was not traced.

On an earlier build, seed 1014 once had two timing findings of unknown cause: a catch-up was slower than its limit, and `status` said 6.4 s for a lag of 2.4 s.

An earlier build ran seeds 1010 and 1011 on a saturated machine, with 757 timing findings and one timeout.

## Engine cost

Run a bare name as `python -m benchmarks.NAME`. Unless stated, the machine has 8 shared cores.

| What | Figure | Command |
| --- | --- | --- |
| Kafka to Kafka, exactly once: JSON of 150 bytes, a count per key. Events per CPU second without the broker; 32 cores | 38,000; 56,000; 46,000. Alternating with it, Quix Streams 3.28: 15,000; 16,000; 13,000 | `kafka_relay.measure --events 500000 --quix-python PATH` |
| Keyed count through a network shuffle, batch API. Events per CPU second | 3.2 M | `keyed_count` |
| CPU per event, 40 operators at 1.5 M events/s; 32 cores | 10.9 µs; 0.2: 9.4 µs | `bench` of `deep/deep-rate` |
| Upload for a value of 7 KB that is only read, or changed in one field | 0, or 49 to 386 bytes | `pytest tests/engine/operators/test_keyed_state.py` checks the bound |
| PUT or LIST per node second, 4,000 jobs on stub workers; 32 cores | 1.17 | `control_plane --jobs 4000 --directory DIR` |
| Garbage collector in that run | 0.22 cores, 116 MiB | The same |

These were last measured with 0.2:

| What | Figure | Command |
| --- | --- | --- |
| Longest rescale pause with 3 GB of state | 0.20 s | `bench` of `state-move` |
| HTTP calls of 50 ms | 2,000/s on 1 slot and 0.45 to 0.48 cores | `service_calls.measure` |
| Bytes stored per event of 100 bytes; 32 cores | 219 to 221 | `bench` of `deep/deep-slow-node` |
| Median commit with S3's latency | 0.14 s | `log_latency commit` |
| `read` with S3's latency | 1.6 to 3.6 s | `log_latency read` |
| Median age of `read --follow` output, with delays of up to 1.2 s | 4.5 to 4.9 s | `log_latency follow --max-uniform-delay-s 1.2` |

`[prices]` in a [scenario](../docs/scenarios.md) adds the net cost to its report. As a calculated example, take nodes at $0.19 an hour,
PUT and LIST at $0.005 and GET at $0.0004 per 1,000, and a control plane of $2 an hour. At 2.3 PUT or LIST and 1 GET per node
second, requests add $0.043 per node hour. A fleet of 1,000 nodes that saves 55% of them then pays $107 an hour instead of $190:
a net saving of 44%.

## Apache Flink

One day in 12 minutes on Flink 2.4, on 8-core VMs: 30,000 events/s at the peak, small state, restarts of 0.4 s, and 22,320
slot seconds if sized for the peak. All runs were within 5 s.

| | Slot seconds, two seeds | `streamscale` uses less by |
| --- | --- | --- |
| `streamscale flink --apply` | 10,251; 10,410 | |
| The Apache Flink autoscaler, tuned: target 0.75, band 0.65 to 0.9, no alignment | 12,225; 12,266 | 16%; 15% |
| The same with a target of 0.85 | 11,501; 11,441 | 11%; **9%** |
| The same with a band of 0.75 to 0.95 too | 11,205; 11,294 | 9%; 8% |

Unreleased, in one run on a 32-core machine, `--report` predicted a saving of 51.9% from Prometheus, and `--apply` achieved 54.1% with 10,250 slot seconds, at most 2.2 s behind
(`python -m benchmarks.flink.day --policies default`).
