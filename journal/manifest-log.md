# The manifest log

The fences and the check after each write were later replaced by [terms](term-keyed-log.md). Commit `b37c352` has their code.

## Problem

4,000 jobs commit every second. One manifest each would be 4,000 PUT/s, and a manifest that lists all live segments
grows with the state. Old manifests must be deleted, which lets a paused coordinator create one again.

## Decisions

**Incremental entries per shard.** A shard of up to 250 jobs writes at most ten entries a second, and a shard with one
job writes without delay. Shards fill one after the other instead of by hash, so a small cluster pays for one log.

**Folding at fixed sequence numbers.** Every 100 entries become a history object and a snapshot. Folding by time or
size would let two writers produce overlapping history. With fixed boundaries a fenced writer can only store what its
successor would store.

**The watermark is the second-newest snapshot.** These options were reasoned about, not built:

| Check after each write | Why not |
| --- | --- |
| Read a watermark object that is overwritten | A delayed write can lower it |
| Verify that the previous entry, or the writer's own marker, still exists | A delayed duplicate of the writer's own request can create it again |
| The newest snapshot | Safe, but a reader at the head would fall back to history at every fold |

The chosen check costs one listing per entry.

**The request stays in the job record until a manifest names its outcome.** A rescale's start is logged too, so its
generation number is never reused and a successor knows what to abort.

## Seeded interleavings

The simulation runs the real state machine and log. Wrong guesses that it corrected:

- Removing the rule that only workers of the latest checkpoint keep their state broke nothing in 500 seeds, because a
  returning node's workers are stopped first. The rule matters only if that command is lost, so it has a directed test.
- The search for a violation without the reader's watermark check took 50 s, since reader and writer must both be
  paused at the same position. The simulation now resumes a reader together with each fenced writer.
- The first checker applied new bounds when a rescale was logged as completed, and reported violations in 14 of 100
  seeds. A restart commits its assignment, and with it the bounds, one manifest earlier.

## Limits

History objects are never merged, so a busy shard gains up to 8,640 a day, and a full garbage collection pass reads
the index of each. Snapshots are encoded in the event loop, in time proportional to the shard's live segments.

## A store that overwrites a fence

One promise check on MinIO found a checkpoint's output twice. A coordinator was killed while it created entry 1226. Its
successor's fence was acknowledged as entry 1226, but the stored entry was the dead coordinator's, so epoch 237 was
committed again. MinIO's source (`827004cd`) explains it: `RenameData` runs in a goroutine that outlives a cancelled request,
and `putObject` releases the object's lock when the request ends. Our earlier checks of MinIO had raced live clients only.

| Option | Result |
| --- | --- |
| Read the fence back, and void an entry that directly precedes another writer's commits (`4e16301`) | Right for a later reader. But between the read and the next commit, a following reader or the garbage collector took the replacement for committed |
| Wait before the read | Only moves that window, and makes safety depend on a clock |
| Two fences, then read the first back (`e932652`) | Whoever saw the replacement at the end of the log saw it before the second fence existed, so the writer sees it too. Wrong if a further takeover intervenes |
| The same, but read back all consecutive fences | Chosen. It costs one PUT and usually one GET per takeover |

A model check ran the real log and reader on a store in memory with one late overwrite, switching between them at every
store call. Wrong outcomes in 10,000 seeds (simulated):

| Version | One successor | Two successors |
| --- | --- | --- |
| No defence | 6,325 | |
| `4e16301` | 174 | |
| `e932652` | 0 | 853 |
| All consecutive fences; none is folded before a commit follows it | 2 | 4 |
| Also: readers read a fence again once they see a later commit, and a takeover that loses a race after a fence restarts | 0 | 0 |

The zero of `e932652` was luck: a reader's pass is not atomic, so it could hold a fence whose replacement the writer had
since adopted. The last version also passed 30,000 seeds each with one, two and three successors.

The tests overwrite the entry themselves; MinIO did it once in several thousand faults. The protocol cannot restore a live
writer's commit that the fence of a killed successor replaces. That is an error for readers and takeovers until the
writer's folds pass the entry, and goes unnoticed if another takeover directly follows the entry. It has not been seen.
