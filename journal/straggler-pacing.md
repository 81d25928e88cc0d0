# A wide job's epochs shrank for its slowest node

## Problem

The record limit followed the worker that recently had the most work. On shared hosts some worker always stalls, and a stall does not shrink with the epoch.
So epochs shrank until their fixed cost dominated: a tenth of the largest job with waiting operators fell to 24% of its input rate (measured).
The estimate of the fixed cost should have caught that. It extrapolates from two epochs of one worker, and with that noise its lower quartile is near zero.

## Choice

From 40 workers on, epochs are sized for the median node. That is steady enough for the estimate of the fixed cost, so stalls now lengthen the epochs.
A straggler shrinks the window instead, down to one epoch per stage. Only one with over four times the median work still shrinks the epochs.

Simulated with `tests/cluster/coordinator/wide_pipeline_model.py`: the real pacer and merge, 8 stages, 312 workers and an endless backlog. One seed.
Each cell is the fraction of the capacity at speed 1, and the median and p99 epoch latency.

| Condition | Before | Median, whole window | Median, window for 1 times its work | **For 1.5 times** |
| --- | --- | --- | --- | --- |
| Equal nodes | 0.95; 2.4, 2.5 s | The same | The same | The same |
| Every task stalls for 30 ms on average | 0.37; 2.0, 2.7 s | 0.43 | 0.42 | 0.62; 2.7, 3.1 s |
| A tenth of the nodes stall for 100 ms | 0.32; 3.8, 8.7 s | 0.38; 4.9, 6.3 s | 0.25; 3.2, 4.5 s | 0.34; 3.7, 4.9 s |
| Two nodes stall for 400 ms | 0.02 | 0.15; 9.5, 14.6 s | 0.08 | **0.04** |
| The measured speeds | 0.44; 2.1, 3.1 s | 0.48; 3.8, 5.1 s | 0.45; 2.4, 3.7 s | 0.48; 3.3, 4.3 s |
| The same, with shares that follow them | 0.63; 2.2, 3.1 s | 0.66; 2.8, 3.9 s | 0.62; 2.4, 3.6 s | 0.66; 2.9, 3.9 s |
| One node at a fifth of the speed | 0.14; 1.9, 2.5 s | 0.19; 9.5, 10.8 s | 0.19; 2.5, 3.0 s | 0.19; 4.0, 4.1 s |

The two middle columns used the upper quartile of the nodes instead of the median, which explains their second row.
The price is up to 1.6 s more work in flight behind a lasting straggler.

**Real processes did not confirm a gain.** 56 waiting workers at a utilization of 0.6, whose tasks stalled for 30 ms on average, ran for 65 s on a 32-core machine,
alternately. They processed 94, 97 and 80% of their input before, and 92, 77 and 94% after. The two low figures had a starved host.
That job did not collapse before either, so the run on many machines remains the test.

## What failed, or was not needed

- **One parameter set for all jobs.** With those of a wide job, an overloaded narrow one has an epoch latency of 2.0 s instead of 0.8 s (simulated), which delays its switch.
- **Bounding the median by a quarter of each epoch's busiest worker.** Single stalls then shrank the epochs again: 0.24 instead of 0.34 with the stalling tenth.
- **A smaller window.** A shift waits behind the epochs in flight. With a new half-speed node every 5 s, admitting 0.75 of the capacity sustained 0.74, and filling
  the window only 0.65 (simulated). On the measured speeds the full window was best, 0.69 against 0.55 to 0.63, so it stays.

## Commands and relays

The time from the start of an epoch until its command was handled, in `noisy-peak` on a 32-core machine (measured, median and p99, two runs on a quiet host):

| Where | Delay |
| --- | --- |
| The agent | 4 ms; 74 to 81 ms |
| A worker without a task | 5 to 6 ms; 70 to 80 ms |
| A worker with a task | 46 ms; 148 to 154 ms |

The tails are about the nodes' stops: a smaller job without them had 10 and 14 ms in the first two rows. A worker handles all messages between any two tasks, so a command waits for the running task and for no
queued one. `Commit` takes the same path. Nothing was changed. Queues in a real network's interfaces were not measured.

Joining a small frame and its length into one TLS record did not make relaying cheaper: 28 to 39 µs of CPU per message, against 32 to 37 (measured, four pairs, a relay without tasks).
A relay's I/O thread now counts as load where it competes with the tasks for a core. Counting it always would add machines where cores are spare.
A receiver with under three quarters of the median share no longer relays. Neither change was measured alone.
