# Rescales and recovery of a wide job

## Question for many machines

Written before the cluster was started. The changes below were made from profiles in one process and from runs of about
100 subtasks. One machine cannot run 3,000 workers, and has no network between them. Three questions remain:

1. Does a switch of 3,000 workers now fit into the freshness that steady load leaves?
2. Where does the time go between a node's loss and the next commit?
3. What limits rate and state first: the workers' CPU, the tunnelled network or the one store server?

At 9 waiting workers per vCPU, 3,000 workers and the room to catch up need about 48 nodes of 8 vCPUs, a control node and
a store node.

## Roofline

An epoch crosses 8 stages, and each waits for its slowest worker. With epochs of length *L*, utilization 0.75, a slowest
worker at 1.3 times the median and 0.05 s per relayed edge, that takes 7.8 *L* + 0.4 s. The checkpoint interval and the
commit add 1.2 s. Freshness therefore peaks at 3.5 s with *L* = 0.25 s and at 3.2 s with 0.2 s. The same sum shows why a
large epoch is costly: 0.1 s of extra work in each stage delays the output by 1 s.

A source event updates 6.1 rows of 64 bytes, so 200,000 events/s write 78 MB/s before compaction. The store's node
received at most 340 MB/s (measured), with 7 of its 8 vCPUs busy. That, and not the workers, bounds the rate here.

## A small job

A live rescale in `two-peaks.toml` took up to 6 s. One of 6.9 s, traced on a busy 8-core machine:

| Time | Spent on |
| --- | --- |
| 0.8 s | Starting workers |
| 3.6 s | Prefetch: waiting for a checkpoint, one round, and two small rounds, the last after waiting for another commit |
| 2.4 s | The switch, behind ten queued epochs |

When traffic passed the capacity, the timer kept admitting epochs with 1.1 to 1.5 lengths of work until the window was
full. Each commit then came 0.2 to 0.4 s late, which the report showed as the rescale's pause. The pacer now estimates the
busiest worker's queue, and holds epochs to 0.9 lengths while there is one. Alone, that lowers the longest epoch latency
during a rise from 2.25 to 0.80 s (simulated). The prefetch no longer waits: see `rescale-switch.md`.

Measured side by side on a shared 32-core machine, with the job of `two-peaks.toml` at 6,000 events/s and three steps
of × 1.7, so that each scale-up starts under overload. The policy changed between the two commits as well.

| Commit | Decision to completion | Pause |
| --- | --- | --- |
| `336e1e5` | 4.2, 5.5, 5.2 s | 0.06, 0.53, 0.43 s |
| `48625d6` | 2.7, 1.9, 2.4 s | 0.03, 0.12, 0.02 s |

**Key-group loads were wrong after each rescale.** The same trace showed a scale-up from 9 to 18 subtasks that left the
busiest with 2.4 times the median work, and so added almost no throughput. Each worker divided its record counts by the
time since the switch command, although its first records arrived 1.9 s later. Workers also reported at different times,
so the coordinator mixed those rates with the previous generation's. Workers now report counts for exactly the same
epochs, and the coordinator averages them across generations.

Halving the checkpoint interval during a rescale was rejected. It would bring the pause to zero by definition.

## Changes from profiles

CPU time in one process, for 3,000 subtasks and 16,384 key groups:

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Placing a lost node's 64 subtasks | 0.42 s | 0.015 s | Arrays instead of a loop over all slots; the result is the same |
| Matching 35,000 segments to workers | 0.54 s | 0.27 s | One pass per operator |
| Balancing | 0.1 to 0.6 s at once | The same, one forward group per turn of the event loop | |
| The assignment, per node | 828 kB | At most 459 kB | Encoded and compressed once for all nodes |
| A worker decoding it and planning | 8.6 ms | 4.2 ms | Slots are not tracked by the garbage collector |

Balancing never took the 2 to 4 s of `many-machines.md` here, so its algorithm is unchanged. A thread was rejected: it
shares the GIL, and would make the seeded tests nondeterministic.

These were found by reading the code, and were not measured alone:

- A change of an edge's width gave nearly every sender new relays: about 100,000 TLS handshakes per rescale, which the
  switch did not wait for, and the old connections stayed open. Relays now follow from a hash of the address, so a 10%
  scale-up keeps over 85% of the connections. Only a quarter of the receivers relay, which halves the messages.
- A source has 14,336 key groups without a partition. They were reassigned round-robin, and each pair of owners exchanged an
  empty handover over a new connection.
- A new owner applied its handover only once the epoch's input had arrived, so those times added up over the stages.
- Agents reported every 25 ms. They now report once per epoch, and when a source's backlog begins or ends.

**Prefetch from the old owners.** A 10% scale-up has about 4,000 pairs of owners. At 15 segments each, a round from the
store is 60,000 requests, and each checkpoint adds 4,000. Leaving all of it to the switch sends hundreds of MB into each
new node while records wait. Old owners now send a copy of their current state, and the switch resends what changed
after the last commit before that copy. The copy needs no consistent cut, because any rollback discards it. Rewriting
the moved key groups as one segment per pair was rejected: every byte would cross the store's link twice.

## Pacing

Simulated with `experiments/wide_pacing.py`: the largest steady freshness at utilization 0.75 and 0.85. With a lower
capacity, in events/s, epochs hold fewer records and workers vary more. Each row adds to the one above.

| Pacer | Capacity 133,000 | 400,000 | 2,000,000 |
| --- | --- | --- | --- |
| `336e1e5` | 3.6, 5.4 s | 3.2, 3.5 s | 6.2, 6.0 s |
| The queue estimate | 4.2, 5.4 s | 3.4, 4.4 s | 4.5, 5.2 s |
| Backlog known from the sources' reports | 4.1, 5.8 s | 3.2, 3.7 s | 3.0, 3.2 s |
| The busiest worker chosen before its sample is seen; small epochs only rarely | 3.5, 4.0 s | 3.2, 3.5 s | 3.1, 3.3 s |
| Epochs of 0.2 s, with at most 1.1 lengths of work | 3.2, 3.7 s | 2.9, 3.1 s | 2.7, 2.9 s |

The pacer used to learn that a backlog had ended when that epoch completed, 2.5 s later. Meanwhile it filled the window
with nearly empty epochs, admission stopped, and the gap made the next backlog.

## Runs on many machines

Measured, once each, with tracing added. Runs that had answered their question were stopped without checking the output.

| Run | Result | Cause and change |
| --- | --- | --- |
| 3,011 workers, 72 per node, steady at 200,000 events/s, 3.8 GB | Freshness up to 6.1 s. A power loss: 3.3 s without output | All workers compacted in the same checkpoint, 280 MB/s instead of 80, and that commit was 1.5 s late. Compaction is now staggered |
| A day in 360 s | A switch failed the attempt; freshness up to 11.8 s | A partition's new owner saw an older end offset than the old one had, which counted as truncation. Also, a stall of 1 s produced epochs of twice the normal size |
| A day in 480 s, up to 3,161 workers | Rescales of 8 to 13 s, with freshness up to 6.9 s. A destroyed node: 10.1 s without output | See below |

In the third run the switch itself cost little. The delay came from the start of the prefetch: TLS handshakes, a third of
the new workers' CPU time, saturated nodes that also ran old workers, whose sources then started 0.8 s late. A late source
read more records than the others, which the pacer took for a higher capacity, and its backlog started early epochs for all.
Handshakes are now spread over 2 s, and the pacer follows the source that is busiest over many epochs. At the peak
one node lost 3 of its 8 vCPUs to other guests, and an epoch took 4 s instead of 2.2 s.

### A whole day

The fourth run played a day in 432 s on 58 nodes of 60 slots, with up to 3,420 workers. Freshness stayed at or below 5.0 s
through the 11 rescales of the rise, by the coordinator's estimate. The rest did not. The cluster was given back before
the check of the output had ended.

| Observation | Cause | Change |
| --- | --- | --- |
| A destroyed node: 9.2 s without output, although the first epoch was processed after 5.2 s | After the rollback most survivors wrote new bases, 1.2 GB in all | A wide operator spreads them over 32 checkpoints |
| A power loss: 10.2 s without output | No spare node was left, so about 2,000 survivors each read the lost subtasks' segments for one key group. That was 1 GB and took 6 s | Each lost subtask goes to 8 survivors: 352 pairs instead of 2,306, for a largest load of 1.13 instead of 1.04 (computed) |
| Commit gaps of 9.0 and 6.8 s after scale-downs | Nearly every worker had received state, and all 2.7 GB were rewritten at once | As in the first row |
| Epochs took 4.4 s after halving the job | The record limit fell only to 1.5 times the new capacity | It now falls in proportion |
| The backlog shrank by only 4% of the arrival rate | The window of 17 epochs was full, and the slowest nodes' workers took 25% longer than the median | A window of 23 epochs |

The guess that recovery should always spread state as widely as possible holds only while bytes, not requests, limit it.

## Answers

From the two runs of `baeab90` in b37c352's `docs/wide-job.md`, without tracing.

1. The switch fits: 13 rescales between 700 and 2,240 workers stayed within 5 s. Near the peak they did not. There, output
   was up to 7.5 s behind in the seconds *after* a rescale, while the store received 200 to 280 MB/s instead of 130.
   Spreading new bases over 32 checkpoints was therefore not enough. The cause is inferred from that coincidence.
   The last scale-down loaded from the store, presumably because one worker's share passed the 32 MiB limit of a copy. It read
   up to 330 MB/s for over 10 s, and starved the checkpoints.
2. The destroyed node cost 3.0 s of detection and 3.2 s from the rollback to the next commit. The power loss was
   noticed at once, and the next commit came 4.6 s later.
3. The one store server.

The coordinators used about 0.7 cores at the peak, against 0.45 for the active one in the fourth run, which had tracing.
There were 66 nodes instead of 51, on another host. The difference was not examined.

Not built:

- Compaction that a later manifest names, so that no commit waits for it. This removes the cause of most of the excess.
- A job-wide budget for compaction and for prefetch from the store, which the coordinator lowers when commits are late.
- One merged report per node and epoch, and a Deploy that omits the segments which survivors already have.

`wide-catch-up.md` continues from here.
