# Tables

## Problem

An enrichment needed a union and `sort_by_time`, with each row replicated to 16 keys. Records waited up to 32 s for the silent table's watermark, and a row lost to a record of the same time.

## Where the rows are

| Option | Result |
| --- | --- |
| Each worker reads the source itself, in its `setup` | Not built. It needs no protocol, but a restarted worker would lose the rows that the source has deleted since |
| Broadcast state in every subtask's checkpoint | Not built. It stores one copy per subtask, and has no key group to move with |
| One copy as keyed state, which sends its changes to the lookups (chosen) | Checkpoints, rescales and shifts need nothing new. A worker that starts a lookup gets all rows in its first epoch |

The edge to a lookup is not in the job graph, so the table joins no merge and holds no watermark. Measured on a busy machine with 150,000 rows (25 MB): the rescale that spread a lookup from 1 to 3 subtasks paused commits
for 0.6 s. The table's worker sends that copy to each new worker, so a restore of a lookup with hundreds of workers would take far longer. That was not measured.

## Which row a record sees

A table that is loaded first shows a replay only its last rows. With event times it therefore keeps versions, and a lookup is an as-of join, which matches DuckDB's. It cannot be exact for a change that arrives after the record,
since the stream never waits.

Only the table's own changes expire versions. A watermark would have made the table an operator with timers: its lag would show in the job's status, and the end of a bounded source would remove all history.
An expired version leaves a mark, so an older record is an error and not a wrong result.

Keys compare as text, because a tombstone has only its message's key, while the row's field may be a number.
