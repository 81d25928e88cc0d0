# A late load into truncated tables duplicates rows (open)

Found by a review of `sink-receipts.md`. Test: `test_load_after_the_restore_delay_duplicates_no_row`.

Two users truncate the table and the cursors. One wants the table rebuilt, which the sink promises, and which a replica without any of its
output needs too. The other will load a dump later. Until that load the databases are equal, so no delay, and no evidence of a `TRUNCATE` such as a
changed file node, tells them apart. The sink refills the table, which loses nothing.

| Considered after the refill | Why not |
| --- | --- |
| Detect the load, and withdraw the refill | Loaded rows look like any other writer's, and the dump's cursors never arrive, since they violate the primary key |
| Block the load with a trigger or a constraint | It alters the user's table, and blocks other writers |

That violation does abort a load in one transaction, as with `psql -1 -v ON_ERROR_STOP=1`.
