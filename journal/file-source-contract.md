# An input file is identified by its content

## Problem

The JSON Lines source had 3,700 lines, and 17 known issues, of which 14 lost, repeated or reordered records without an error. It decided whether a file was new from inodes, birth and change times,
leases, other processes' descriptors and the directory's modification time ([history](source-identity.md)). Each rule explained one tool's behaviour, and had exceptions of its own.

A seeded test with two logs, 50 random operations and random rotation schemes showed that the list was incomplete: release 0.5 gave wrong output or failed in 10 of 92 seeds.
Nine of those had a header and `copytruncate`. The new source passed 99 of 100 other seeds; see the last section for the one.

## Options

| Option | Outcome |
| --- | --- |
| Identify a file by its first record after `header_line_count` lines, and fail on a collision | Not built. Any worker could then discover files, but every log with a constant first line would fail until it had the option, and stored partitions with equal fingerprints would still need the proofs |
| Identify it by all of its known content: the proof that checkpoints already store | Chosen. Only the owner has the proof, so the owner of the closest partition still decides whether a file is new |
| Pure content: a file that starts with all of another always continues it | Built first. Equal generations and repeated batches, which 0.5 read, were then skipped silently |
| The same, with a warning | Built second. It still loses the batch |
| Fail if such a file takes the name that its predecessor left, unless the predecessor is only a header | Chosen. A dated backup followed by a longer copy looks the same, and is now refused too |
| Remove the inotify watcher, and state that files must stay | Not done. Batches that overwrite each other would be lost without a report. A watcher of 85 lines replaces 340; a gap among rotated files shows in their sequence instead |
| Keep the rescue of deleted files through `/proc` and the agent | Removed. It worked only on one host. A proof now has the final size of a removed file, so a fully read one needs no descriptor |

The comparison has four results (copy, continuation, fork, unrelated), and one listing is evaluated in three steps: files that kept their inode or archive, the other files of each log, and new files.
A series in which anything changes during those steps is postponed, instead of each race having its own rule. The source now has 2,300 lines.

## Stored positions

Names and proofs keep their layout; fields that are no longer used are reserved. A name gains the size and the end's checksum at the discovery, so an unopened file with a long header is identified too.
For 71 seeds, release 0.5 ran the first 50 operations, and the new source 50 more from its checkpoint, all with right output. Eight such checkpoints are in `tests/compatibility`.

## Wrong guesses

- The lease that detects a writer also saw the source's own temporary copy of an archive, which then never finished.
- Comparing modification times exactly failed after `tar`, which rounds them.
- An archive beside its original must not be decompressed while it grows: each listing sees a new version of it.
- A file with one record that was renamed and renamed back was taken for a header, and read again. Only a later file with the same first line now makes a reused inode suspect.
- Refusing a rotated file that equals an earlier one but is newer was built, and undone: `zcat app.jsonl.2.gz > app.jsonl.2` stopped the job.

## Checks

On a cluster, 23 schemes of logrotate, rsync, Python's handlers and symbolic links wrote 169,000 records through 20 stops, cancellations, kills and rescales. Each was read once and in order, without a warning (measured, two runs of 2 minutes).
With 3,000 files, an epoch with a discovery takes 0.29 s of CPU in two readers, as in 0.5 (measured once).

## Accidents that break the contract

Plausible violations ran with a listing after each step, between two listings, and during a stop. A generation that only repeats an earlier one's first lines was skipped silently in 15 of its 18 runs.
It is now refused if its name and its time are both later. The name rules out `zcat app.jsonl.2.gz > app.jsonl.2`, which ended the earlier attempt: that copy shares its name with an archive.
Still silent are a batch that only repeats the one that it replaces, and a file that comes and goes during a stop, as with `olddir` after an empty log. Neither leaves anything that an ordinary copy or an idle writer would not.

## What remains

If the job has read only a header when `copytruncate` first rotates a log to a name such as `app.1.jsonl`, that file cannot be told from another writer's. It becomes its own series, so its records can be overtaken.
A file that was idle at the submission, that `submit` could not see, and that is rotated before the first listing is not input. Birth and change times used to decide that, in 92 lines.
