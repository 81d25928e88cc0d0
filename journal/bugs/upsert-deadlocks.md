# Workers that upserted the same rows deadlocked

- **Found by** an independent check, retest1 1: 32 deadlocks in 33 s, and a growing lag. A regression of `upsert-order.md`.
- **Cause.** Source order replaced the order of the conflict columns, which had been every worker's lock order. Locking rows in advance
  does not cover new rows, and one lock for the table would also serialize workers that share no row.
- **Fix.** An upsert holds a shared advisory lock for its table, with a `lock_timeout` of 100 ms. After that timeout or a deadlock it is
  retried at once with the exclusive lock, which the worker then uses for a minute.
- **Test.** `test_concurrent_upserts_do_not_deadlock`.
- **Cost.** Workers that share rows write one at a time, and each has a transaction aborted, and logged by the server, once a minute.
  Another application's lock has the same effect.
