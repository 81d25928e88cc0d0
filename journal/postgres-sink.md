# The PostgreSQL sink is one message

## Problem

Any worker may repeat a committed part, and a paused worker may repeat it much later. A cursor per key group, advanced
in the same transaction as the rows, makes that harmless. But a transaction that holds a cursor's lock blocks the worker
that takes over.

## Options

| Option | Outcome |
| --- | --- |
| `BEGIN`, lock cursors, `COPY`, `COMMIT` | Not built: a worker that is paused between two round trips keeps the locks |
| One statement that advances the cursors and inserts the rows of the key groups that advanced | Chosen: 55,000 rows/s per worker in its first version |

The figure is one measured run of `python -m benchmarks.infrastructure connectors` on an 8-core machine shared with
other work. Records travel as one JSON parameter, and PostgreSQL casts them to the table's types. Cursors are locked in
key-group order, so concurrent publishers cannot deadlock on them.

## Several statements

One statement has one column list, so it wrote NULL for a field that only other records of the checkpoint had. Each run of
records with the same fields now has its own statement. All of them travel in one simple-query message, which is one
transaction without a round trip in between, and which can also carry transaction-local settings for PgBouncer. That
protocol has no parameters, so the client library quotes the JSON. The advanced key groups pass from the first statement
to the others in a local setting. Pipeline mode was not used: a client can pause between its messages.

## Wrong guess

The first interface identified a part by job, sink and epoch. A new cluster that runs a job of the same name starts
again at epoch 1, and the old cursors would have silently dropped its output. Each checkpoint store now has a random
ID, which cursors and output file names include.

## A slow database

A trigger that serializes inserts at 100 rows/s left the stages above the sink at their size, but at first the policy
missed the limit: it took the sink from 1 to 6 subtasks and asked for 21. It expected a limited sink to be at least 70%
busy. Checkpoints are published in lockstep, so a writer that gets the lock early then idles, and the measured mean was
46%. The policy now compares throughput before and after a scale-up. In the same test it undid the step to 6 subtasks
after 12 s and reported the limit. Its estimate of that limit, 52 records/s, was about half of the real one.

Repeating that test, four to six at a time on a shared 8-core machine, showed that the limit was often not found at
all. The sink then kept every free slot, and a full cluster allows no further scale-up to compare.

| Cause | Change |
| --- | --- |
| Records were counted on arrival, and busy time on publication. A sink that published the previous generation's output measured 17 to 40 records/s. | A sink with a connector and no `transform` counts records when it publishes them. It then measured 76 to 97. |
| Steps from 2 to 3 to 5 subtasks were each too small to be conclusive (2 of 5 runs). | Consecutive scale-ups are also compared as one, after 8 s without a saturated subtask. |
| The first scale-up, from 1 to 3 or 4, came before any throughput was measured (3 of 6 runs). | The true rate of a single subtask serves as the baseline. |
| Throughput halves for about 5 s after the scale-up is undone, which looked like the end of the limit. | A scale-down is compared after 8 s, unless a subtask is saturated. |

With all four, five of five runs passed, and the simulated reports of twelve scenarios were unchanged. A run on
two cores still failed: the sink's true rate was 12 records/s at its first scale-up, when it was 7% busy, and the
test's four nodes were then full. A nearly idle subtask no longer gives the baseline, and the test allows twelve nodes.
