# Release 0.6 against 0.5 and the first version

Figures are measured on a 32-core machine unless they are marked as simulated. 0.5 is 90de64f5, and the first version 48dbeaf. The output of every finished `bench` run was checked, and right.

## A held-out day on uneven machines

`scenarios/held-out/held-out-day.toml` has the graph of the largest job, at 60,000 events/s with 3 GB of state. Its curve, seed and Zipf exponent of 0.85 are new, and its speeds come from the steal time
of 88 VMs under a tenth of that job. Their mean is 0.89, and the slowest of each 4 s averages 0.34. 0.6 did not run it at its size before these runs, and was not changed afterwards.

| Method of slowing the nodes | Verdict |
| --- | --- |
| `cluster.node_speeds` | Earlier releases lack it |
| Stopping the processes from outside | A waiting operator must then count its node's stops, which needs more hooks in each release |
| Dividing the operators' costs by the speed (`benchmarks/slow_operators`) | Chosen. It needs three hooks that all releases have. It slows no engine work, and shows no steal time |

The runs are in their order, and 0.6 is ffe4fcf1. A static cluster of 32 nodes takes 8,640 node seconds, and ideal sizing at full speed saves 44%. "Withheld" is the time that the machine's own virtual CPUs waited for its host.

| Release | Node seconds | Seconds late, of 270 | Most behind | Rescales; migrations; reversals | CPU seconds | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 7,653 | 168 | 35.8 s | 16; 17; 4 | 2,465 | 484 s |
| 0.6 | **11,524** | 155 | **70.7 s** | 11; 2; 0 | 3,681 | 2,981 s |
| 0.5 | 8,103 | 179 | 28.2 s | 15; 21; 5 | 2,511 | 1,199 s |
| 0.6 | **11,889** | **196** | **40.7 s** | 11; 1; 0 | 4,355 | 3,946 s |
| 0.5 | 7,461 | 165 | 28.6 s | 12; 18; 2 | 2,865 | 2,385 s |
| 0.6 | **8,020** | 51 | 10.1 s | 19; 1; 3 | 3,298 | 1,554 s |
| The first version, on another host | 10,313 | 261 | 33.7 s | 8; 13; 0 | 2,722 | 104 s |

**0.6 shows no gain here. It used more node time in each pair, and only its third run was much fresher.**

- Its results follow the withheld time, which was 1.5 to 3.5 cores in the first two runs of 0.5, and 9 to 12 in those of 0.6. That is no independent excuse: 0.6 used about 1.5 times the CPU time,
  and more runnable processes also wait longer. The comparison was not repeated on a quiet host.
- In its two bad runs, 0.6 decided on over 450 subtasks after 6 s, and had 52 to 56 nodes from the end of the warm-up. In the third it decided on 263, like 0.5 in two of its runs.
  That is probably the [cold start's](cold-start.md) high costs, but these runs were not traced.
- At the peak, every run had 396 to 511 subtasks for at most 224 slots. The limit of [one subtask for each slot](costly-moves.md) did not hold this job.
  In the first run of 0.6, no move was decided for 90 s after that, while the lag grew from 15 to 71 s.
- After the night, 0.6 was at most 3, 13 and 4 s behind, against 12, 24 and 12 s.
- A move took 2 to 20 s, which is up to 1.8 hours of this day. Compression makes the test harder than a real day, for both releases.
- The report of the second run of 0.6 has a peak of 79 nodes, and two of 0.5 have 57, although `max_nodes` is 56. The cause was not traced.

## `noisy-peak` at ffe4fcf1

| Run | Seconds late, of 210 | Most behind | Node seconds | Cores used; withheld |
| --- | --- | --- | --- | --- |
| Alone on 32 cores | **47** | **15.8 s** | **10,822** | 19; 1.6 |
| Columns 0 and 40 at once, on 16 cores each | **210; 210** | **152; 151 s** | **10,920; 10,920** | 27 in all; 0.7 |
| With per-record functions, alone | Stopped after 390 s, without a report or a check | | | 29; 0 |

The first run was 16 s behind at 90 s, and within 5 s from about 140 s on. So [the start](costly-moves.md#what-stands-in-the-way) decides it.
We expected two runs to fit side by side. They did not: each processed about half of its input. Three runs alone were not made.

## Equal machines

The target is no more node time than 0.5. These runs shared one machine, on separate cores, with 0.6 at ba83287d.

| Node seconds | Cores | 0.6 | 0.5 |
| --- | --- | --- | --- |
| `deep-day` | 18 | 1,927; 1,834 | 1,907; 1,832 |
| `commuter` | 6 | 2,411; 2,454 | 2,435; 2,468 |
| `benchmarks.fleet --duration-s 750`, without a stall | 4 | **7,127** | 6,552 |
| The same with the stall | 4 | **11,062** | 7,580 |

Four cores starved the fleet's start in both releases: it was late for about 100 s, at the limit of 25 nodes. With the stall, 0.6 then kept 23 nodes until 340 s.

A simulation of such a start showed that hold in both releases. The full cluster cut a late job to its steady size. Its next scale-up counted as an undone scale-down,
which holds the new size for 12 minutes, although two thirds of it were for the backlog. Two traced real starts did not show the hold, so it is only the probable cause of the measured one.

| Change | Simulated node seconds of the two affected seeds, of six | Verdict |
| --- | --- | --- |
| None | 4,846; 6,853 | |
| A scale-down during a backlog starts no hold | 3,813; 4,287 | Periodic batches then reversed four times instead of twice, since a scale-down can end as a batch arrives |
| A scale-down that the policy did not propose starts no hold | 3,813; 4,287 | Chosen |

| With the final policy | 0.6 | 0.5 |
| --- | --- | --- |
| The fleet's whole day with the stall, on 8 cores of a busy machine, once each | 8,967; late for 25 s | 9,087; 26 s |
| `commuter`, on 4 cores of a busy machine | **2,745; 2,794; 2,781**; late for **14; 23; 21 s** | Not run |
| `commuter`, all four runs at once on 8 cores each of a VM that lost about one core to its host | 2,415; 2,627. Late for 0 and **4 s** | 2,682; 2,536. Late for 0.1 and 0 s |
| `commuter`; `deep-day`, simulated | **2,463**; 1,835 | 2,435; 1,877 |

Side by side, the two releases do not differ beyond the spread of their runs. So the runs on 4 cores probably lacked cores.

Both short fleet days of 0.6 also reported about 690 differing rows. A shorter run showed rows missing only from the last 3 s of the catalog join, and none that was wrong.
A silent partition now [holds the watermark](timer-watermarks.md) at the end of the input, so the benchmark appends a last catalog record. The whole day then had no difference.
