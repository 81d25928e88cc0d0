# A database that loses published rows

A failover to an asynchronous replica loses the latest transactions, and the sink continued after them. Those transactions
also held the cursors, and the checkpoint store still has the output, so publishing it again is exact. The problem is to
know when.

| Option | Outcome |
| --- | --- |
| Require synchronous replication | Not built. A client cannot enforce it |
| Each worker verifies its own last cursor | Kept, but it misses a failover during which the worker restarts |
| Repeat the latest epochs at every connection | Not built. Each recovery would cost workers times parts |
| The log stores each sink's last epoch with output | Not built. It misses the loss of some parts of that epoch |
| A row of the cursor table names the server, by its start time and object IDs | Chosen. A plain restart costs one needless check |

Every write verifies both in its own transaction, because a pooler can change the server under a connection. A worker that
finds a difference repeats all workers' parts in epoch order, so each key keeps its order whoever is first. The row is
updated only with a later epoch, which a paused worker of an old attempt never gets.

Measured once on a running cluster: a base backup replaced PostgreSQL 15 twice, losing 2,520 and 2,940 rows, the second time
with all agents killed. The table ended with 15,440 of 15,440 rows, none repeated or out of order. A database without any
cursor of the job, seen by a new worker, is taken for a new destination and gets no earlier output.

## Upserts and values

One statement sorts its upserts, which can violate a second unique index. Ordering by each row's last record fails too
(2 takes b, 1 takes a, 2 takes c). The bisection that looks for rejected records already finds slices that succeed in
order, so the sink commits those. An upsert that omits a constrained column updates first, because `INSERT` checks the
proposed row before it finds the conflict. A part of 20,000 upserts took 225 to 351 ms, against 234 to 631 before (three
runs each on a busy machine, so no difference is shown). A NUL character is rejected instead of replaced.
