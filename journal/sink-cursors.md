# Sinks that are ahead, and rejected records

## A restored store

After a backup was restored, the job used epoch numbers again, and sinks skipped that output as repeats: PostgreSQL had
232 of 400 rows while the job was `running`. A cursor now names a term and an epoch.

| Option | Outcome |
| --- | --- |
| Compare the cursor with the store's latest epoch | Fails once the restored job has passed the cursor |
| Deduplicate by term, and continue | Loses nothing, but repeats the replayed rows silently |
| Also check every cursor against the job's lineage before an attempt publishes, and stall | Chosen |

The term is part of the existing `cluster_id` column. A new column would need `ALTER TABLE`, which the documented
privileges do not allow.

`--rewind` names the abandoned terms, rather than saying "whatever is ahead". Otherwise a paused worker of an earlier
term, to which its successor's output looks foreign, could withdraw it. The command only sets a job variable.

## A rejected record

| Order | Outcome of a crash between the two steps |
| --- | --- |
| Publish the other rows, then commit the dead letters | The cursor has advanced, so the retry rejects nothing, and the dead letter is lost |
| Commit the dead letters, then publish | The dead letter is repeated. Chosen |

A stalled sink stops epochs, so the worker asks the coordinator for one more checkpoint. Rejected records are found by
bisection; for PostgreSQL, in a transaction that is rolled back. Until the user acts, only the first one is searched for.
