# A sink stalls instead of guessing

## Problem

Ten known issues lost, repeated or misplaced output after a deployment, a failover or a restore. For most, the bug notes show two histories with equal logs and databases,
so no rule can be right in both. The sink chose one silently.

## Options

| Option | Outcome |
| --- | --- |
| A sink keeps one destination for ever, and another needs a new name | Not built. It breaks documented deployments, among them the change of `dsn` to a promoted replica, and discards moves that are exact |
| `submit` refuses a changed destination while output is unpublished | Not built. It cannot tell a replica from another database, and the job can crash after the check |
| A rewind withdraws only rows with a marker, and no longer uses `xmin` | Not built. Plain tables would lose an exact rewind |
| Keep every exact case, and stall with a command at each point where two histories are equal | Chosen |

| Point | Evidence | Choices |
| --- | --- | --- |
| A new destination gets a part of an earlier version | The lineage has each sink's last receipt and last epoch at the version change, and the destination lacks that receipt's cursors | `rollback`, or `moved_` |
| Lost rows precede a change of `table` | A receipt has a hash of the table's name, and the last parts under the previous one | `moved_` or `skip_` |
| A table of 0.4 lacks the output of an intermediate sink | The lineage has a receipt, but none names a destination | The same |
| A table has lost its rows and cursors | No `upsert_on` | Load a backup, or `lost_` |
| A rewind cannot withdraw every row | The rows that `xmin` finds are fewer than the recorded ones, or a transaction has no record. Always for Kafka and rolled files | Restore or empty the destination, or `repeat_` |

A sink that has never published is exempt from the first: correcting a wrong address is common, and a crash between a sink's very first write and its receipt is not.
The cost is a command after a failover to a replica without any output, and after a `TRUNCATE` that is meant to rebuild a table.

File names after `keep_` now take their sort epoch from the cursors too, which outlast consumed files.

## What cannot be verified

- Kafka without topic IDs: refusing such brokers altogether would stop every job on them, although the probes verify almost every fetch. Only a log with a gap at the last message
  and none of the earlier known ones is refused, until `assume_same_topic` is set.
- State of 0.4: every `Struct` now counts as one that may have had `omit_defaults`, and code that does not load as one that may have changed a default. `--keep-state` accepts either.

A job that 0.4 created after a backup has a random ID, and its output looks like another cluster's. That stays a precondition: back up after the upgrade.
