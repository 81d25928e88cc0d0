# The results of release 0.2 (a741d73)

Figures are measured on real processes, in one run, unless a table says otherwise. Every `bench` run had correct
output. "0.1" is the previous release. **Bold** figures miss their target. `journal/` has earlier runs and the commits.

## Machine time

Simulated with `streamscale simulate scenarios/auto/NAME.toml`, one seed each, with the default settings. "Fresh" is the worst
job's share of time within 5 s. The two traces are recordings that are not in this repository.

| Scenario | Node seconds | Fresh | 0.1 |
| --- | --- | --- | --- |
| `largest-job-auto`: 40 operators, 1.5 M events/s, 2 TB | 28.04 M, which saves 55.6% | 99.92% | 33.1 M, 99.99% |
| `fleet-spikes` | 2.44 M | **99.82%** | 2.58 M, 99.27% |
| `live-event` | 471,000 | 100% | 490,000, 99.54% |
| `periodic-producer` | 88,200 | 100% | 77,900, 86.9% |
| `window-bursts` | 1.08 M | 100% | 1.29 M, 100% |
| `hourly-window` | 40,700 | 100% | 469,000, 100% |
| A trace with outages | 12.45 M | 100% | 13.1 M, 99.94% |
| A volatile trace | 7.15 M | 99.98% | 3.8 M, 86.8% |

On `fleet-spikes`, that is **57%** of the node time of the best of nine `flink-rules` settings that stays fresh; the target is
half. Of 48 random scenarios with spikes, ramps, outages and bursts (`benchmarks.random_incidents`), **37** are 99.9% fresh.

These scenarios ran with `streamscale bench` on 8-core machines, and meet `scenarios/expectations.toml`:

| Scenario | Node seconds | Simulated | Seconds over the target | Simulated | Longest pause |
| --- | --- | --- | --- | --- | --- |
| `day`, at a stated utilization of 0.75; saves 46.2% | 3,294 | 3,203 | 0 | 0 | 0.26 s |
| `state-move`: 3 GB | 1,046 | 1,058 | 0 | 0 | 0.20 s |
| `ramp` | 6,154 | 6,091 | 0 | 0 | 0.29 s |
| `guards` | 1,459 | 1,468 | 0 | 0 | 0.04 s |
| `backlog` | 1,862 | 1,856 | 24.6 | 24.5 | 0.11 s |
| `slow-sink` | 3,669 | 3,831 | 96.0 | 93.7 | 0.13 s |
| `faults` | 2,560 | 2,491 | 2.2 | 5.0 | 0.17 s |

In `auto/repeated-spike`, one of 20 jobs triples within 30 s, three times, and nodes take 90 s to start. During the second and
third spike no job was more than 1.9 s behind, in two runs.

## Slow and lost machines

The 40-operator job of `scenarios/deep/`, on about 10 nodes of a 32-core machine, each confined to its own cores. `deep-faults`
and `deep-day` have a store with S3's latency. `--pin-cores`, `store_latency_s` and `slow` give these conditions.
Each ran three times. The runs that miss a target waited long for their host's CPUs.

| Scenario | Seconds over the target | Node seconds | 0.1 |
| --- | --- | --- | --- |
| `deep-slow-node`: one node at half speed for 100 s | 0; 0; 0 | 1,851; 1,673; 1,864 | 122 s over |
| `deep-faults`: one node crashes, and one goes silent | **27.4**; 3.9; 2.3 | **3,419**; **3,203**; 2,890 | 159 s over; 2,878 |
| `deep-day` | 0 in each; p99 freshness 2.0 to 2.1 s | **2,029**; 1,956; 1,987 | p99 3.2 s; 2,128 |

Without their `target_utilization`, the first two are over the target for 0 and 1.4 s, but hold up to 14 nodes: **2,380** and
**3,376** node seconds.

The same graph on 57 to 60 VMs of 2 cores, with `benchmarks.multi_host`. Their network is tunnelled,
and their processors differ by up to a factor of two.

| Scenario | Result | 0.1 |
| --- | --- | --- |
| `wide-steady`: one machine at half speed for 60 s, and another destroyed | 10.4 s over the target; at most 51 nodes | 122 s; 60 nodes, on other VMs |
| `wide-day` | Always fresh; p99 **3.7 s**; **10,710** node seconds; rescales of up to **7.2 s** | Always fresh; 3.9 s; 10,382; 13.6 s |

`scenarios/large-state.toml` has 210 GB on 16 to 20 one-core VMs, and traffic that rises by 27% in 400 s. Its scale-up took
239 s and was at most 4.4 s behind; its scale-down took 172 s and was at most 3.1 s behind. After a destroyed machine it was
36 s behind, and still 23 s after 200 s, where bandwidth allows a restore in 10 to 14 s. A second loss then put it 328 s behind,
and it **did not return to its target** in the remaining 550 s.

The day at 3,000 subtasks has not run with this release. With 0.1 it was fresh for **25%** of the time.

## Promises

The promise check injected 1,350 faults on overloaded 8-core VMs, and found no lost, repeated, reordered or
wrong output. It did **not** pass: `history` lacked the outcome of three rescales, and one rescale was logged as aborted and then
as refused. It also had 61 timing findings. In 32, `status` showed fresher output than `read --follow` saw, by up to 21 s. A node
that was cut off from only the store stopped output for up to 14 s.

## Engine cost

Run a bare name as `python -m benchmarks.NAME`. Ranges are of three runs that alternate with 0.1, on an 8-core VM.

| What | Now | 0.1 | Command |
| --- | --- | --- | --- |
| Per-record JSON: decode 320 bytes, filter, map, keyed state. Events per CPU second | 88,000 to 95,000: 2.0 to 2.5 times Bytewax 0.21 without recovery | 52,000 to 76,000 | `json_records.measure --event-count 3000000` |
| Keyed count through a network shuffle, batch API. Events per CPU second | 3.3 to 3.7 M | Not run | `keyed_count` |
| HTTP calls of 50 ms | 2,000/s on 1 slot and 0.45 to 0.48 cores | 80/s on 6 to 7 slots | `service_calls.measure` |
| CPU per event, 40 operators at 1.5 M events/s; two runs on 32 cores | **8.2 and 9.5 µs** (target 6), partly from a cheaper synthetic operator | 12.0 and 12.4 µs | `bench` of `deep/deep-rate` |
| Bytes stored per event of 100 bytes; 32 cores, not alternating | 219 to 221 | 707 | `bench` of `deep/deep-slow-node` |
| PUT or LIST per node second, with stub workers | 1.14 to 1.17 at 500 jobs; up to **2.8** on an overloaded machine | Not run | `control_plane --jobs 500` |
| Garbage collector for a simulated fleet of 1,000 nodes | 116 MB, constant; 48 to 52 CPU seconds per 300 s | 70 MB more every 300 s; 20 to 23 CPU seconds | `garbage_collection --nodes 1000` |
| Median commit with S3's latency | 0.14 s | 0.19 s | `log_latency commit` |
| `read` with S3's latency | 1.6 to 3.6 s | 16.5 to 20.2 s | `log_latency read` |
| Median age of `read --follow` output, with delays of up to 1.2 s | 4.5 to 4.9 s | 13.3 to 15.9 s | `log_latency follow --max-uniform-delay-s 1.2` |

`[prices]` in a scenario adds the net cost to its report. As a calculated example, take nodes at $0.19 an hour,
PUT and LIST at $0.005 and GET at $0.0004 per 1,000, and a control plane of $2 an hour. At 1.3 PUT or LIST and 1 GET per node
second, requests add $0.025 per node hour. A fleet of 1,000 nodes that saves 55% of them then pays $99 an hour instead of $190:
a net saving of 48%.

## Apache Flink

One day in 12 minutes on Flink 2.4, on an 8-core VM: 30,000 events/s at the peak, small state, restarts of 0.4 s, and 22,320
slot seconds if sized for the peak. All runs were at most 1.5 s behind.

| | Slot seconds, two seeds | Rescales |
| --- | --- | --- |
| `streamscale flink --apply` | 10,568; 10,524 | 30; 29 |
| The Apache Flink autoscaler, tuned: target 0.75, band 0.65 to 0.9, no alignment | 12,309; 12,187 | 18; 17 |

On another curve, `--report` predicted a saving of 50.2% from Prometheus, and `--apply` achieved 51.8%
(`python -m benchmarks.flink.day --policies default`).
