# Added subtasks borrow the key groups that they will own

Figures are measured, in one run each unless several are listed.

## Problem

A scale-up by a tenth should carry load within 5 s, with 650 MB for each subtask. A node with four such subtasks needs 25 s for them at 100 MB/s.
The [interim assignment](shifts.md) let new workers borrow at once, but only *other* key groups than they prefetched, since a store has one copy of each.
So state crossed their link twice, their records waited behind the prefetch, and all of those loans returned at the switch.

## Options

| Option | Outcome |
| --- | --- |
| No interim assignment | Measured below. No load until the prefetch has ended |
| Several rescales, each for a part of the key groups | Not built. The link idles for about 5 s at each switch, which takes back nearly all that the early parts gain (calculated) |
| Switch at once, and let the old owners hold the key groups until the new ones have downloaded them | Not built. A rollback would meet owners without values, and the old owners' disks would have no reservation |
| Lend each key group once the store's copy is prefetched | Not built. Later rounds and loans would write to the same rows |
| **Lend the future key groups, download their values from the lenders, and keep them** | Built. Each byte crosses the link once, and the store is not involved |

A worker may borrow a quarter of its state ahead of its download. That bounds the share of its records that read on demand, and covers the delay of its reports.
One request of 1 MiB is in flight, so a record's read waits little. The quarter was not tuned.

Correctness does not depend on the reports: at the switch, a store first copies any value that it still lacks. Whatever is not lent when the loans end goes through the ordinary prefetch.

## Results

`benchmarks.busy_rescale` on a 32-core machine: 68 to 75 subtasks, 1.8 GB to move, and one slow store host. The share is that of the new workers' final keyed records.
The link is 100 MB/s. "Noisy" plays the measured speeds of shared hosts. All output was right.

| Design | Machines | First keyed record | Share after 5 / 10 / 20 s | Complete | Highest freshness from then on | Over 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| Old interim assignment | Equal | 1.7 s | 27 / 28 / 33% | 28 s | 2.7 s | 0 |
| None, with [download feedback](download-feedback.md) | Equal | 22 s | 0 | 22 s | 2.0 s | 0 |
| **Kept loans** | Equal | 1.7 s | 43 / 83 / 102% | 19 s | 1.7 s | 0 |
| Old interim assignment | Noisy | | | Over 41 s | 7.5 s | 26 s |
| None, with download feedback | Noisy | 24 s | 0 | 24 s | 4.6 s | 0 |
| **Kept loans** | Noisy | 3.6 s | 24 / 55 / 90% | 24 s | 2.9 s | 0 |
| Old interim assignment, 1 GB/s | Noisy | | | Over 41 s | 8.4 s | 14 s |
| **Kept loans**, 1 GB/s | Noisy | 3.0 s | 34 / 81 / 92% | 15 s | 4.0 s, as before it | 0 |

The old rows also lack the download feedback, and all rows precede the deferred shifts. So a scale-up carries load within 5 s, but only a quarter to a half of it: the rest follows its link.

One run on many machines had such a scale-up, from 349 to 388 subtasks, 4 s after a cold start. It took 33 s for 5.0 GB, of which 0.2 GB needed a prefetch.
**The job was late before it, and fell from 4 to 17 s behind**, so the run shows no gain. The critical path went mostly through hosts that lost over half of their CPU time, and
that also sent 17 to 36 MB/s as lenders. A slow lender thus pays for the copy, which a prefetch from the store would have spared it.

## What a switch cost

| Cost | Change | Gain alone |
| --- | --- | --- |
| A loan whose owner changed returned first, whole and in memory | The borrower hands over the changes since the prefetch. The lender drops its rows at the commit | With the next row, on 1.2 GB of changed values and nodes of 500 MiB: no exhausted node, a worker's peak of 730 instead of 2,130 MB, and a scale-down's pause of 0.9 instead of 6.5 s |
| Loans to the next owner returned in one shift | About 64 MiB per worker in each | |
| No shift until the switch was committed, 3 to 5 s in the largest job | Only a loan to the previous owner must wait | Not measured |
| The planner forgot which workers had copies | It keeps that | Not measured |
| No loan was recalled in a group with an empty subtask | Only loans to that subtask are exempt | Not measured |
| A loan from a restoring lender was not compacted until its return | Until no worker restores | 25 segments and 3.4 MB instead of 170 and 17.7 MB, after 400 checkpoints of 2 MB of state |

A peer copy comes from the owner, and so lacks a borrower's changes. A borrower cannot send it instead, since holders change during a round. Such loans therefore still return at the switch, and large ones rule out peer copies.

## Bugs that the tests found

- A queued copy kept a lender's file, with its connection of an earlier attempt, through a rollback. The next loan from that lender then failed.
- The controller resumed an interrupted scale-up only once, so a second fault left the added subtasks empty.

## Open

- A rescale that also shrinks a forward group has no interim assignment, and neither has a subtask that replaces another.
- The values of a slow lender should come from the store, or last.
- [Short rescales](short-rescales.md) continues from here.
