# Telling demand from incidents

## Problem

Six real jobs through one day (`benchmarks/fleet`) used 17,159 node seconds, and 21,294 with one producer stall of 20 s. Sizing
for the peak takes 14,400, and perfect sizing at 0.75 about 8,800. No simulation had shown this, so we recorded the control loop's
inputs and decisions on real runs, and replayed them through each new version of the policy.

## Where the node seconds went

Measured on 8-core VMs. Each column adds one step from the load to the bill.

| Version, stall | Load / 0.75 | Slots that the policy asked for | Slots in the ledger | Nodes in use | With spares |
| --- | --- | --- | --- | --- | --- |
| a741d73, no | 8,296 | 8,348 | 9,209 | 10,633 | 17,159 |
| a741d73, yes | 8,294 | 13,372 | 13,968 | 16,312 | 21,294 |
| Priced holds, the stall filter, a start's reservation ends at its first rescale (8f9f054), no | 7,725 | 7,801 | 7,928 | 10,203 | 10,204 |
| The same, yes | 7,645 | 7,630 | 7,748 | 9,369 | 9,369 |
| Fixes of the start, cheaper scale-downs, a deadline for backlogs, no | 7,495 | 7,301 | 7,426 | 9,191 | 9,193 |
| The same, yes | 7,762 | 7,578 | 7,711 | 9,537 | 9,538 |
| Consolidation without cooldowns, a utilization that rises sooner, no | 8,073 | 7,729 | 7,812 | 8,666 | 8,671 |
| The same, yes | 7,710 | 7,546 | 7,668 | 8,605 | 8,628 |

So spares cost 5,000 to 6,500, the flush 5,000, and the ratcheting reservation of a start about 700. The fixes of the start cut
its time over 5 s from 44 and 53 s to 19 and 23 s. The changes of one row ran together.

At 1750eac, three runs used 8,568, 8,911 and 9,153 node seconds, and three with the stall 8,266, 8,616 and 9,849. All output was
right, and was over 5 s only at the start (22 to 46 s) and after the flush (26 to 35 s).

## A stall and its flush

| Option | Outcome |
| --- | --- |
| Count every dip as a deficit that later excess repays | Not built: after any fall, a real rise would be taken for a flush |
| Let the stall's zeros pass, and clip the flush to the earlier rate | Not built for short stalls: a producer that writes every other second would be sized for half its rate, and then half of that |
| Withhold both, and add their mean (kept) | Unbiased for batches. A stall of over a minute is an outage and is clipped instead |

A stall is trusted no longer than the traffic before it lasted, or the end of a burst from idle would freeze the burst's rate.
The first version ended the episode at the first ordinary sample. A sample that held 17 s of outage and 1 s of flush looked
ordinary, and the job was sized for 13 times its rate. A producer that wrote every 5 s from the job's start was sized for five
times its rate for good, since each gap outlasted the traffic before it. A gap of 15 s is therefore always trusted.

A stall of only some producers is not recognized. Its flush is priced like any spike.

## Nearly idle sources

A source that read 5% less than arrived for 5 s, which chance does at 15 records/s, stored its busy fraction of 0.002 as its
saturation. Now a shortfall must exceed three standard deviations of a Poisson count. A wait for fetches is a time per record, so nothing is
divided by a busy fraction, and one finding at most doubles the load. Backpressure was first judged by the last interval alone:
behind a slow database, one interval without it scaled an idle source to 3 subtasks.

Summing the shortfall over intervals then let three of the six runs at 1750eac scale up a nearly idle source, for up to 1,200 node
seconds. In the one recorded case the source was 1 s behind. The finding now also needs a lag over the slack.

## A job's start

Each of these was found in a recording.

- **A false hot key.** A `rebalance` group's key-group loads came only from its few keyed records. It was sized at 2 subtasks
  instead of 6, which cost 7 s. Evenly routed records now count for every key group.
- **Balancing by noise.** The counts of the first 1,000 records left one of 11 subtasks with 1.25 times the mean, and the job
  drained at a mean busy fraction of 0.72.
- **Waits for a shared core** were remembered for 12 minutes after the job had its own: 12% more load. A busier subtask now refutes them.
- **A step read as a ramp.** Subtasks report at different times, so an input that begins spans several samples. Its slope scaled
  a wide job from 189 to 276 subtasks. In the replay it now stays at 189.
- **A sliding deadline.** The drain was planned anew for 25 s at each evaluation, at a busy fraction that real jobs do not reach.

## Cold caches

After a move, a higher cost per record is ignored until its excess exceeds the slack, or for a minute. The exponent of contention
was fitted once, to the cold cost. It now falls with the cost.

## Moving load and growing state

Simulated: shrinking oversized groups in the same rescale that grows an overloaded one cuts `starved-bottleneck` from 17,994 s
over the target to 30 to 40 s. State is sized for the end of a move that is decided now; `state-growth` then exceeds no disk, for 2% more node time.

Oversized groups also shrink in a scale-up for a backlog. In seed 6 of `benchmarks.random_incidents`, a cost rises sevenfold for 28 s. Its group kept the
added subtasks afterwards, so the bottleneck, at a utilization of 0.88, waited for a new node. Simulated seconds over the target, with a limit of 70.9:

| Version | Seed 6 |
| --- | --- |
| Release 0.5 | 92 |
| 7f324291: the interim move happened to fit only three subtasks of that group, which left room | 68 |
| 9695ecd1: swaps fit a fourth | 97 |
| The group is dropped from the pending scale-up, but keeps its size | Still waits for the node. Not kept |
| **The group shrinks** | 64 |

Seed 10 falls from 530 to 436 s for 1.5% more node time, and seed 2 rises from 480 to 485 s. The lateness of the other nine is unchanged.
