# Tuning values of release 0.2

The manual describes these mechanisms. It also listed their thresholds, which no user can set and which went out of date
with each tuning change. They are kept here as of release 0.2; the source has the current ones.

## Bundles

The agent stores the small segments and output parts of all its workers with one request per checkpoint interval. Up to
4 KiB of output goes into the manifest instead. State that shares an object with output takes up space for as long as
that output is retained, so state that exceeds both 64 KiB and the output gets a second request. A worker uploads more
than 1 MiB by itself. A request to S3 that takes 3.5 times the recent median is sent again, for up to 5% of the load.

## Compaction

Compaction never reads segments. It exports from the local table everything that changed after an earlier epoch, which
supersedes the segments since then. One compaction covers about 4 MiB or three deltas' bytes, whichever is larger, and
at least one key group.

| Condition | Action |
| --- | --- |
| Key groups were received from another worker | One delta that supersedes those of the previous owner |
| A restore would read over 2 times the live bytes, tombstones outnumber live keys, or bases and cumulative deltas exceed 10 plus one per MiB | New bases for the key groups with the oldest ones |
| A restore would read over 4 times the local rows | One cumulative delta since the base; unchanged values stay in the base |
| 5 to 15 small deltas of similar size, depending on the worker | One merged delta |

No commit waits for a compaction of more than 512 KiB: a background thread encodes and uploads a copy of its rows, and
the next checkpoint after that lists it. A smaller one replaces its checkpoint's delta.

The first three are paced. On average they add half of a store's
own delta bytes, or its share of 1 MiB per operator if that is more. That rate grows up to 3 times with the excess of
bytes, rows or segments over their limits. Each worker starts at a random point of its wait, so a wide job's total stays
even when all of its workers are due at once.

During a rescale, only a fragmented store of up to 4 MiB writes new bases. All compaction waits until a restore has
downloaded its values.

## Restore requests

| Read | Requests |
| --- | --- |
| A segment of up to 256 KiB with its values, if little of it belongs to other workers; up to 16 MiB in all | 1 |
| The rows of any other segment | 1 if few of them belong to other workers, otherwise 2 or more |
| Its values | 1 per 2 MiB |
| Values that a batch needs before their download | Their 2 MiB parts are downloaded first, 64 at a time on S3. While single values have cost less than their part, 1 each |

To save a request, a worker reads up to 64 KiB of other workers' data for each run of key groups that it needs, and at most
256 KiB.

## Prefetch

Before each round the coordinator estimates the committed state that is still missing:

| Missing state | Next step |
| --- | --- |
| At most 4 MiB per worker and 32 MiB per node | The switch |
| No slow node is involved, at most 256 MiB per worker, and either a copy takes at most 2 s, or it is faster than the job's last prefetch from the store (at first, 80 MB/s), or reads of the store would average under 256 KiB | A round in which the old owners send it. Later rounds do the same |
| Otherwise | A round from the checkpoint store |

If rounds stop getting shorter, the switch goes ahead if the last one took at most 10 s; otherwise the rescale is
aborted. Both kinds of round are throttled:

| Resource | Limit |
| --- | --- |
| Checkpoint store | While reads take under 0.15 s, each new owner raises its concurrency, up to 16. Slower reads lower it, down to the owner's share of one read for every two of the job's nodes, and of at least 4. The store's bandwidth therefore needs no setting |
| Old owners | Parts of 4 MiB or one key group, at 60 MB/s per running node and 100 MB/s per new one. They are paced to a worker's idle time plus 0.6 s, and take at most 40% of a sender's time. A lost part aborts the rescale |
| CPU | A round from the store slows down, to no less than 4 MB/s, while the worker's compute thread waits for a core longer than it sleeps |
| Local disk | Writes and syncs of 2 MiB, which slow down while the same worker's records wait for the disk |

## Node speed estimate

| Step | Rule |
| --- | --- |
| Actual time | Busy time plus waits for a core. Waits that the node's number of workers explains are subtracted, and all of them while the node transfers state in a rescale. |
| Expected time | Records times the group's median cost over its nodes and its last 21 samples, plus 0.02 slots of fixed cost. A change that most of a job's nodes share is a change of cost. |
| Ignored | Subtasks with a hot key, and workers under 15% busy. |
| Waiting subtasks | Those that mostly wait for a service count once for each group, and only on a node where no worker computes. |
| A node's sample | The median over its workers in all jobs. Two must agree, so one costly key or operator changes nothing. A saturated worker's time off the core counts as one more. |
| A change | A CUSUM test, scaled to the measured noise. It takes at least 3 samples, one a second. Speeds within 5% of 1 count as 1. |

## Evaluation interval

The controller evaluates a job after each of its summaries, which arrive once a second. With more than 700 jobs it
evaluates 700 a second in rotation, and at least every job in 7 s. Jobs that have a parallelism above 1, or have used half
of their freshness target, are also in a second rotation of 300 a second. A job's state and freshness in `status` are
updated every second, and its traffic and backlog when it is evaluated.

## Failure detection

A node's *silence timeout* is 3.5 times the longest recent gap in its heartbeats or in the coordinator's own checks, from
1 to 4 s. A gap's weight halves every 30 s. A new node starts at 2 s. If most nodes are silent together, the coordinator
is more likely to be cut off itself, and waits 10 s.

An overloaded store also makes probes fail. Each other node that is suspected of a store fault, and each such verdict in
the last 10 minutes, therefore multiplies the time for the confirmation by 8, up to 128 silence timeouts.
