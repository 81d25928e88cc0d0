# A log keyed by term

## Problem

All writers of a shard shared one sequence of paths, and conditional creation decided between them. MinIO can apply a
disconnected client's creation over an object that it has acknowledged to another. [Two fences](manifest-log.md) covered
a late commit, but a late fence could still replace a commit: with that overwrite emulated, `read` lacked about 102
committed events. No number of fences helps, because the delay has no bound. The same design allowed one write at a time,
and needed a listing after each.

## Options

| Option | Result |
| --- | --- |
| A parent checksum alone | Turns the loss into an error. Kept, for damage |
| The head in etcd, by compare-and-swap | Not built: commits would stop while etcd is down |
| Terms named by a number and a writer ID, with a listing of the terms after each write | Not built. It needs no conditional write, but a listing costs as much as a PUT, or 12 GETs |
| Consecutive term numbers, claimed by creating an empty object | Chosen. The check is one GET of the next number, and claims are never deleted |

A claim counts only if its creation was acknowledged. All claims have the same content, so a late one changes nothing.
Two writers can still store the same snapshot with its sets in a different order; either copy is right.

Once paths are private, writes can overlap. A gap at the end of a term is then normal, so each entry names the latest
acknowledged one, and only a gap up to that is damage.

## What the model check found

`tests/checkpoint/log_model.py` runs the real code. The first version passed its first 400 seeds, which is what the test
suite runs, and was wrong three times. None of these lost a commit:

| Seed | Fault | Wrong guess |
| --- | --- | --- |
| 592 | A reader looped forever | That a term's parent is always an earlier term. A writer paused after its claim read its successor's entries, and continued them |
| 1,898 | A follower reported a repair that had not happened | That any later term which starts before the reader's position means divergence. An abandoned term can, too |
| 3,409 | A takeover reported damage | That the second-newest snapshot is visible. A listing during a fold can miss both the deleted and the new one |

After the fixes, 20,000 seeds had no violation. Nor had any of the 27,573 schedules with up to two preemptions or faults
(all simulated). That bounded search had passed before the third fix too. Removing the writer's term check, the
reader's, or the truncation check each causes one.

On real processes and MinIO, with the old coordinator's entry and its successor's first entry both delayed, and the latter
applied late and unconditionally, all 17,922 records were right (one run).

## Latency

Measured once each with `python -m benchmarks.log_latency`, both versions at the same time on a busy 8-core machine:

| | b37c352 | Now |
| --- | --- | --- |
| Submission to acknowledgement with S3's delays, median and p99 | 179 and 574 ms | 137 and 466 ms |
| `read` of 300 checkpoints, without and with those delays | 1.75 and 18.5 s | 1.28 and 2.55 s |
| Age of events in `read --follow` with delays up to 1.2 s, median and p99 | 17.2 and 26.9 s | 5.0 and 9.7 s |

The limit for a commit is one PUT and one GET, 100 ms at the median. `read` made its requests one after the other; it now
reads entries, history objects and output parts in parallel. The changes were not measured separately.

These runs preceded two corrections to hedging. Listings were not hedged at all. And the hedger took a 404 for a failure
and waited for the slow request, although 404 is the normal result of the term check.

## Job records in the log

An older etcd snapshot used to apply an old retention or graph, which deleted output and state. etcd's revisions cannot
order records across a restore, since leases keep raising them. A record now counts its changes and keeps their last 32
random IDs, and the log holds a copy of each change. Stalling the job was the alternative to replacing its record; but the
log has all that the user would have to enter again.

A deleted job leaves a tombstone, and its name returns to the same shard with later attempt numbers. The alternative, a
job ID in every message and bundle header, would have changed all protocols.

## Repair

`repair` rolls every job of the shard back, also those without a commit in the damaged entry. Sparing them needs a chain
per job, which was not built. Repair also forced a change in [garbage collection](garbage-collection.md): the state from
before the damaged entry must still exist.
