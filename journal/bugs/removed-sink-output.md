# Removing a sink discarded its unpublished output

- **Found by** independent checks, history H1 and connectors 1. A rollback during a sink's outage removed the sink. Its committed
  rows never arrived, not even after `rollback --state` had restored it.
- **Cause.** A deployment without the sink deleted its parts from the log's list of unpublished output. A new version also stopped
  the workers at once, so a healthy sink under load lost its last checkpoint too.
- **Fix.** The old workers first publish what is committed. What they cannot publish stays in the savepoint, and is queued again when a
  sink of that name returns. A rollback that would remove a failing sink with such output needs `--drop-state`, as `submit` does.
- **Tests.** `tests/cluster/coordinator/test_publication.py`, `test_rollback_that_removes_a_stalled_sink_needs_drop_state`.
- **Cost.** A new version starts up to 5 s later, or 45 s if it removes a slow sink. Output retention pauses while a savepoint has such output.
