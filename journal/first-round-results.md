# Results of the first round

All figures are of b37c352 or earlier commits. `docs/results.md` has the current ones.

Rows are measured on real processes unless they say *simulated*. A figure with a range is the median of three runs; the
others are single runs. **Bold** figures miss their target. Run a bare name as `python -m benchmarks.NAME`.

| What was run | Result | Target | Command | Hardware |
| --- | --- | --- | --- | --- |
| Keyed count, batch API, 2 workers | 3.79 M events per CPU second (3.75 to 4.43); Flink 2.4 with heap state 0.72 M (0.60 to 0.83) | Twice Flink | `keyed_count`, `flink.keyed_count` | 32 cores, alternating |
| The same, per-record API | 423,000 (348,000 to 459,000); Flink with RocksDB 109,000 (79,000 to 138,000) | Twice Flink | `keyed_count --api record` | The same |
| Keyed count at 10 M events/s, 24 workers | At most 1.7 s behind, on 5.7 cores (5.5 to 6.1) | 1.5 M events/s within 5 s | `keyed_count --parallelism 24 --rate 10000000` | 32 cores |
| Keyed count, 4 and 24 workers | 15.5 M events/s (15.4 to 15.7) and 67.4 M (66.5 to 67.6): **72%** of linear; **47%** on an older processor | 80% | `keyed_count --parallelism N` | 32 cores |
| The same, per-record API | 1.62 M (1.62 to 1.72) and 12.2 M (12.1 to 12.3): 125%; **76%** on a machine where 4 workers reach 2.30 M | 80% | Also `--api record` | 32 cores |
| 40 operators, 3,011 subtasks on 502 workers, steady at 225,000 events/s with 2.7 GB of state | Engine overhead 9.0%; freshness p99.9 4.2 s; metrics complete and at most 0.8 s old; coordinators 0.26 cores | 15%; 5 s; 2 s; 0.5 cores | `multi_host` | 63 nodes of 8 cores |
| That graph on up to 3,431 workers, through a compressed day with a power loss and a destroyed node | Saving 15%; within 5 s for **25%** of the time, at most **54 s** behind; coordinators 0.32 cores, at most 0.44 | 99.9%; 0.5 cores | `multi_host` | 74 nodes of 8 cores, four of which lost 2 to 4 cores to other guests |
| The same on up to 423 workers | Saving 29%; within 5 s for **80%** of the time, and always outside the faults and their catch-up | 99.9% | `multi_host` | 11 nodes of 8 cores |
| That graph at 1.5 M events/s with 2 TB of state, and the saving on 4,000 jobs | Only *simulated*: see Simulation | | `streamscale simulate` | |
| An idle job | 0.20% of a core in three runs, 11 MiB of private memory | 0.5%, 30 MiB | `tiny_jobs --rate 0` | 32 cores |
| A job at 50 events/s | Batch API 0.45% (0.45 to 0.47), per-record API **0.52%** (0.50 to 0.54); 12 MiB | 0.5%, 30 MiB | `tiny_jobs --api batch`, `tiny_jobs` | 32 cores |
| 4,000 jobs on 1,000 lightweight agents | All targets met, except that a controller kill adds up to **8 s** between two evaluations. See [below](#control-plane) | Evaluation every 10 s; `status` in 1 s; no commit gap from a controller failover; 1,500 PUT/s | `control_plane` | 32 cores |
| 10,000 jobs on 2,500 lightweight agents | Against 1,000 jobs, total CPU time per job falls by 25%, and the coordinators' rises by 19% | Linear cost | `control_plane` | 32 cores |
| `day-cpu` and `small-jobs` | Both pass: see Bench | `scenarios/expectations.toml` | `streamscale bench` | 32 cores, shared |

**Keyed count.** Events of 100 bytes over 1 M Zipf-distributed keys (exponent 0.8) cross one network shuffle, with a
checkpoint every second. Our CPU time covers all cluster processes, Flink's its TaskManagers; both include generating
the events. The batch job's payload crosses the network but is not decoded; reading it costs about 11% more. Each of our
runs checks every key's final count. Runs measure 5 to 8 s, after a warm-up of 4 to 6 s (Flink: 20 s).

**Tiny jobs.** 30 jobs on one node read JSON Lines, count per key and commit every second, for 12 s. The figures are
for the worker plus 1/30 of the agent. Per job, the coordinator adds 0.13 to 0.17% of a core and the controller 0.24 to
0.27%. One other scenario ran on the machine. An agent with a single job uses 1.1% (on 8 shared cores).

## Control plane

| Jobs, nodes, coordinators | 1,000, 250, 2 | 4,000, 1,000, 4 | 10,000, 2,500, 10 |
| --- | --- | --- | --- |
| Submitting all jobs; starting them | 5 s; 12 s | 21 s; 18 s | 61 s; 57 s |
| Longest time without an evaluation | 1.5 s | 6.0 s | 7.5 s |
| `status`, median and longest | 0.27, 0.28 s | 0.35, 0.55 s | 0.50, 0.67 s |
| The fleet page's four requests, median and longest | 0.02, 0.02 s | 0.05, 0.10 s | 0.15, 0.38 s |
| PUT/s | 272 | 1,410 | 2,824 |
| etcd requests/s; kB/s to and from clients | 235; 12 | 915; 46 | 2,273; 117 |
| Controller, cores and MiB | 0.27, 127 | 0.53, 234 | 0.77, 456 |
| Coordinators | 0.54, 266 | 2.40, 858 | 6.44, 2,450 |
| etcd | 0.39, 209 | 0.94, 359 | 2.14, 639 |
| Garbage collector | 0.12, 70 | 0.32, 97 | 0.51, 173 |
| Longest commit gap at a 1 s interval, without a fault | 1.24 s | 2.12 s | 1.73 s |
| With the controller killed | 1.18 s | 1.42 s | 1.53 s |
| With a coordinator killed | 2.77 s | 2.69 s | 2.49 s |
| With 10 nodes killed | 1.39 s | 1.56 s | 1.43 s |
| From killing the controller until the API answers | 3.6 s | 4.2 s | 5.1 s |

Measured once each with `python -m benchmarks.control_plane --jobs N --coordinators N --duration-s 30 --directory
/dev/shm/run`, on a 32-core machine; the two smaller runs ran at the same time. Controllers, coordinators and a
three-member etcd are real. The agents speak the real protocol over sockets but run stub workers, all jobs have the same
steady load, and the checkpoint store is a directory in memory. CPU includes a user who runs `status` and refreshes the
fleet page throughout. A 10,000-job run on a host short of CPU missed the targets: 11.2 s without an evaluation, and
`status` up to 1.7 s.

In three further 4,000-job runs, every job was evaluated 7 to 8 s after the controller's kill, and the longest commit gap
after any fault was 3.4 s. In two runs whose host withheld 4 to 6 cores on average, it was 31 and 41 s.

## Next limits

- **Slow nodes and one store server** limit the wide job.
  The most state in a real run was 30 GB (Rescaling).
- **One machine's memory bandwidth** limits the keyed count, most on the older processor (AMD EPYC, family 25 instead
  of 26). There, from 4 to 24 processes without the engine, copying memory
  reaches 26% of linear (23 to 28), and computing in the cache 72% (65 to 93), in 12 runs of `keyed_count_controls`. With
  `--payload-bytes 1` the keyed count reaches 62%.
- **The controller's one core** limits a cluster to little more than 10,000 jobs. Their full histories and charts would
  add about 1.3 GB (extrapolated).
- **One garbage collector** reads every bundle's header. At 2,500 nodes it left 42 bundles per node, against 12 at 1,000.
  It has not run at that size on S3, or for more than a few minutes.

## Scenarios on real processes

Each row is one measured run of `streamscale bench scenarios/NAME.toml` or `streamscale demo`, with zero violations.
The machines were shared with other work.

| Scenario | Machine | Saving (ideal) | Utilization | Within 5 s | Worst freshness | Longest pause | Events |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `demo` | 8 cores | 45.4% (44.3%) | 0.61 | 100% | 2.0 s | 0.12 s | 0.4 M |
| `day-cpu`: 8 GB of state | 32 cores | 43.2% (42.2%) | 0.657 | 100% | 1.8 s | 0.24 s | 101.8 M |
| `small-jobs`: 400 jobs | 32 cores | 42.7% (46.7%) | 0.74 | 100% in every job | 1.9 s | 0.41 s | 23.2 M |

Both meet their targets in `scenarios/expectations.toml`. They ran side by side, with their checkpoint stores on tmpfs
(`--store /dev/shm/bench`). The static size of `day-cpu` is 19 nodes: `sessions` takes a measured 26.2 µs per record, 4.2 µs
of it in the engine, and so needs 11 subtasks at the peak. `small-jobs` wrote 50,404 objects, or 76 a second.

## Agreement with `bench`

The simulated figure minus the measured one in Autoscaling:

| Scenario | Saving, in points | Rescales |
| --- | --- | --- |
| `day` | -0.4 | -1 |
| `backlog` | +0.3 | 0 |
| `slow-sink` | -2.4 | 0 |
| `ramp` | +0.4 | 0 |

`ramp` is not an independent check: the cost of rewriting state was added to the model because of it. The model leaves out
the cost of reading payloads, which `bench` includes in its sizing, so the static size of `day-cpu` is 18 nodes here and 19 there.

## Policies compared

All figures here are simulated. "Above ideal" is node time above the ideal sizing's. It is negative when a policy runs
above the scenario's target utilization, which is 0.6 for `ingress-trace` and 0.75 for the others. "Fresh" is the worst
job's share of time within 5 s. `ingress-trace` replays 11 days of a recorded ingestion rate and is not in this repository.

```sh
python benchmarks/compare_policies.py scenarios/day.toml scenarios/largest-job.toml ingress-trace.toml \
    --validate scenarios/fleet.toml --rounds 3 --candidates 24 --processes 12 --cache results.jsonl
```

A random search with local refinement tried 70 settings of `flink-rules` with live rescales (90 on `day`, and 6 finalists
on `fleet`). A setting counts only if it is 99.9% fresh with no more rescales than `default`. "One set" is the best that
does so on all four scenarios: target 0.7 ± 0.1, a 120 s window, 60 s of stabilization, no restart time, and scale-downs
of at most 10% after an hour. "Tuned here" is the best for that scenario alone. The search itself, the `static` rows, and
the "defaults" and "one set" rows of `fleet` are from commit `336e1e5` or earlier.

| Scenario | Policy | Saving | Above ideal | Utilization | Fresh | Rescales |
| --- | --- | --- | --- | --- | --- | --- |
| `day` | **`default`** | 48.4% | -1.6% | 0.68 | 100% | 24 |
| | `default`, target 0.9 | 55.2% | -14.4% | 0.78 | 100% | 19 |
| | `static` | 0% | 90.8% | 0.35 | 100% | 0 |
| | `whole-job` | 39.2% | 16.0% | 0.58 | 100% | 19 |
| | `flink-rules`, defaults and restarts | 38.1% | 18.0% | 0.57 | 100% | 5 |
| | `flink-rules`, one set | 25.6% | 41.9% | 0.48 | 100% | 6 |
| | `flink-rules`, tuned here, target 0.75 | 49.8% | -4.2% | 0.70 | 100% | 17 |
| | `flink-rules`, tuned here, target 0.9 | 53.7% | -11.7% | 0.76 | 100% | 18 |
| `largest-job` | **`default`** | 48.3% | -0.7% | 0.76 | 99.98% | 23 |
| | `default`, target 0.8 | 50.8% | -5.6% | 0.80 | 99.98% | 26 |
| | `static` | 0% | 92.1% | 0.40 | 100% | 0 |
| | `whole-job` | 41.8% | 11.8% | 0.69 | 100% | 21 |
| | `flink-rules`, defaults and restarts | 33.5% | 27.6% | 0.59 | 91.39% | 4 |
| | `flink-rules`, one set | 34.9% | 25.1% | 0.61 | 99.99% | 18 |
| | `flink-rules`, tuned here | 48.8% | -1.6% | 0.77 | 99.97% | 16 |
| `fleet` | **`default`** | 48.2% | -0.3% | 0.76 | 100% | 1,558 |
| | `default`, target 0.8 | 51.1% | -5.8% | 0.81 | 100% | 1,592 |
| | `static` | 0% | 92.6% | 0.40 | 100% | 0 |
| | `whole-job` | 48.3% | -0.4% | 0.77 | 100% | 1,299 |
| | `flink-rules`, defaults and restarts | 7.3% | 78.4% | 0.43 | 96.83% | 784 |
| | `flink-rules`, one set | 44.0% | 7.9% | 0.71 | 100% | 161 |
| | `flink-rules`, tuned here | 48.4% | -0.7% | 0.77 | 100% | 1,378 |
| `ingress-trace` | **`default`** | 61.6% | 5.6% | 0.55 | 99.96% | 322 |
| | `static` | 0% | 174.8% | 0.21 | 100% | 0 |
| | `whole-job` | 52.5% | 30.6% | 0.45 | 100% | 304 |
| | `flink-rules`, defaults and restarts | 59.3% | 11.9% | 0.52 | 98.16% | 61 |
| | `flink-rules`, one set | 54.2% | 26.0% | 0.47 | 99.94% | 214 |
| | `flink-rules`, tuned here | 58.7% | 13.6% | 0.51 | 99.93% | 197 |

Against the one set, `default` has under a quarter of the node time above the ideal. It loses in these cases:

- On the smooth daily curve, `flink-rules` tuned for the scenario saves 0.2 to 1.4 points more at the same target, with
  fewer rescales. It lets utilization reach 0.9 before it scales up, and scales down without delay. The setting that wins
  on `largest-job` and `fleet` is only 98.58% fresh on `ingress-trace`.
- On `fleet`, `whole-job` saves 0.1 points more. Subtasks share slots by load, so oversized operators cost little there.

Every policy gets the same scheduler. It does not restart a job only to release a node, so in the `restart` mode the
small jobs of `fleet` are not consolidated at night.

## One compressed day on Flink

Measured once with `python -m benchmarks.flink.day --seed 4` on an 8-core machine shared with other work. It plays
`video-evening.csv` in 12 minutes, with a peak of 30,000 events/s, through two keyed vertices that sleep 480 and 250 µs
per record. Each vertex has its own slot sharing group. Sized for the peak, the job holds 31 slots, or 22,320 slot
seconds. Lag is the age of the oldest event that the source has not read, sampled from Flink's metrics, which adds
about 1 s.

| Policy | Slot seconds | Saving | Rescales | Median restart | Lag p99 | Lag maximum |
| --- | --- | --- | --- | --- | --- | --- |
| `default` | 11,969 | 46.4% | 21 | 0.25 s | 1.0 s | 1.0 s |
| `flink-rules` | 15,087 | 32.4% | 4 | 0.36 s | 1.0 s | 1.2 s |

`default` restarts more often, so it is more exposed to a restart that is far slower than those it has measured, as
on an overloaded machine.

The state is small and Flink's cooldown is 0, so restarts are short. A job with more state is rescaled less often and
saves less. Rescales at 3 GB are compared in Rescaling.
