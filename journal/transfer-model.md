# One model of a transfer

## Problem

The policy, the scheduler, the prefetch, recovery and the simulator assumed seven transfer rates, from 5 to 130 MB/s. The
simulator charged a transfer no CPU time, and so promised that packing was free when it cost 203 s of lateness (`wide-runs.md`).

## The model

`graph/transfer.py`: a transfer lasts the longer of its link time and its CPU time over the worker's idle time. CPU time is
3 ms per MB plus 0.5 µs per key, for the sender of a peer copy and for every receiver.

| Version | Result |
| --- | --- |
| A transfer always gets 15% of a slot. | Simulated `largest-job-auto` at a utilization of 0.9 was over 1,000 s late: a scale-down loaded 10 GB into a worker with 8% idle. The engine paces such downloads to idle time, so the model was wrong. |
| It gets 15% until the records are 0.6 s behind, then idle time, at least 2% (kept). | No lateness in those scale-downs. They take up to 170 s, which the scheduler now prices. |
| The control loop measures the link rate from long rescales. | It learned nothing on 2-core VMs, where CPU time is the limit. A real migration loaded 340 MB into a busy worker in 32 s. |
| It measures one factor, actual over modelled duration (kept). | See `placement-objective.md`. |

## What it omits

Measured on VMs with a tunnelled network: the network adds about 10 ms per MB, a store request costs 1.5 to 2 ms, and the sender
of a peer copy of 200-byte values spends about 38 ms per MB. Only the control loop's factor follows that; the prefetch's pacing and
recovery use the constants. The control loop knows no key counts, so only the simulator uses the term per key.
