# A restored database silently lacked or repeated rows

- **Found by** a review (K3) and an independent check, connectors 2, 9 and 16. A new worker republished nothing to a replica without
  cursors, or after a data-only restore. A waiting sink created its cursor table in a new database, so the dump's cursors failed to load.
  A restart that lost nothing was reported as a loss.
- **Cause.** The evidence of publication was one worker's memory, and an ID of the server.
- **Fix.** The log has a receipt for each sink: its last epoch, that epoch's parts, and a hash of the destination's address. The cursor table
  has a row for each part index. A part is written only if the receipt's parts are present, so by induction nothing earlier is missing.
  Only a database at another address and without cursors is a new destination. A table with rows but without cursors is ambiguous, and
  stalls. The cursor table is not created before the sink's own table exists, and lost cursors get 15 s to be restored.
  This replaces the server ID of `sink-failover.md`.
- **Tests.** `tests/engine/connectors/test_postgres_failover.py`.
- **Cost.** That delay. Each write reads one cursor row for each part of the previous epoch.
