# Mechanisms and tuning values of release 0.3

Internal rules and thresholds that no user can set, by the page of the manual that summarizes them. They are recorded as of
release 0.3; the source has the current ones. [Tuning values of release 0.2](tuning-values.md) has earlier ones.

## Architecture

### Epochs

**Backpressure** is applied at the sources alone. The coordinator limits the epochs in flight, and limits each source's records
in an epoch to what the busiest worker handles in about one epoch length. Workers always accept what is sent to them,
so alignment cannot deadlock, and an overloaded job has only a few seconds of work in flight when it rescales.

A job with a backlog commits up to four times per checkpoint interval while that keeps its output within the freshness target.
If the backlog hardly drains, its epochs last at least 0.2 s, which lowers their fixed cost.

**Memory** is bounded relative to one slot's share of its node.

| What grows | Response |
| --- | --- |
| An operator's records in an epoch | The limit keeps them at about 1/32 of that share |
| Output that waits for a checkpoint | At 1/32, the next epoch is a checkpoint |
| Stored values | They are updated and fired a few megabytes at a time |
| A sudden rise of fan-out, size or cost | A worker abandons the epoch once an operator has allocated 1/4, or has ten times the planned work in flight |

After an abandoned epoch, or a kill for memory or a hang, the job rolls back and retries with 8 records per epoch, and if
necessary with one. That limit doubles every second. What one record emits or one key stores must fit in memory.

**Exchange.** Batches travel as column buffers over direct connections. An edge with at least 24 workers on both sides
takes two hops: senders deliver to a few relays among the receivers, which merge and forward. With *n* workers on each
side, that is about *n*√*n* messages per epoch instead of *n*². More than 32 KiB for one receiver still goes to it directly.

**Slots.** Subtasks of any jobs share slots. A token bucket per node keeps their total busy time within the node's
slot count, including time in which a function blocks. Waiting for a token or a core does not count as busy time.

### Order in an epoch

3. Keyed operators, windows and sinks sort the epoch's records by source, partition, offset and derivation path.
   Sources with event times are merged by them instead, and a record first fires its key's due timer.
   Other window and timer results follow, by time and key hash, as many as fit the epoch's work budget.

## Autoscaling

### Headroom

A job may be over its freshness target for 86 s (0.1%) a day. Its **target utilization** leaves enough headroom to catch up
after a lost node within a quarter of that. The policy computes it from the job's measured latency, the outages of its
recent rollbacks, the busy fraction at which its workers saturate, and its node count, assuming that a node is lost once a year.

### The price of a hold

A second of lateness is worth 9 s of the mean
capacity. Each recurrence doubles that price, up to six times.

With nodes that start in 90 s, a single spike therefore costs at most 14 minutes of the cluster, or 1% of a day. A spike
that needed a tenth more slots is held for over two hours, one that needed twice the slots for 14 minutes, and one that needed
ten times the slots not at all. A spike that keeps returning renews its hold, also when the held capacity absorbed it.

### Node requests

Most bursts end before a node has started. A job that is suddenly overloaded therefore gets nodes for three times its size
at once, and the rest in steps while the overload lasts: twice as many every 7 s, if nodes start in 90 s.

### Estimates

| Quantity | Method |
| --- | --- |
| Arrival rate | The growth of the sources' end offsets, so backpressure and catching up do not change it. A line is fitted to as much of the last 30 minutes as it explains. A peak of under 2.5 s, and the flush after a stall, count as backlog instead. |
| Daily pattern | A rise of over 20% that came at this time on the last two days is expected again. |
| Cost | Busy time per record, plus a fixed cost per subtask. It may grow with the parallelism. A cold cache after a move is ignored. An async function is as busy as the larger of its CPU time and its share of the concurrency. |
| Windows and timers | The firings per period, their cost, and the time of the next. |
| Skew and hidden waits | A subtask that stays busier than the mean, or a job that falls behind with no busy subtask, lowers the group's capacity. |
| State | Its size, and its growth until a move could end. |

The controller stores these estimates and the holds, so they survive a failover.

### Damping

| Change | Condition |
| --- | --- |
| Scale up | The forecast uses most of the headroom: a utilization of about 0.93 at a target of 0.9, and 0.85 at 0.75. If the group would saturate before new nodes are ready, it takes the ready slots first. |
| Scale down | The saving, summed over time, exceeds the cost of a rescale. The job is not catching up, and the rate has been steady for 2 minutes, or less where nodes start quickly. |
| Rebalance key groups | One subtask is overloaded for 5 s while others are not. |

A rescale costs the whole job's slots for one lead time, at most 15 s, and more if it pauses the job or if recent scale-downs had to be undone. The same
rule therefore takes small steps on this engine, and large ones on a job that restarts. A group does not undo a change for up
to 12 minutes unless its load has changed by a fifth, or it would saturate.

### The Flink rules

`flink-rules` follows `flink-autoscaler` in apache/flink-kubernetes-operator, at the version that
`flink_rules.py` names: the
stabilization interval and metrics window, busy time as the maximum over subtasks, the observed rate
of a lagging source, the catch-up and restart terms, the utilization band, delayed scale-down and
`BALANCED` alignment. `FlinkRulesSettings` holds its options. It differs in these ways:

- A forward group is one vertex, and the job's bounds replace Flink's default maximum of 200.
- It shares slots, and passes through the constraints and controls above.
- A migration does not restart its metrics window. A controller failover does.

## Benchmarks on real processes

### The checker

A value depends on all earlier records of its key, on their order, and on a byte of the key's payload, so state that
was lost, rolled back too far or applied twice changes the output. A preloaded payload differs from the one that a
new key gets, so it cannot be lost unnoticed either.

## Scheduling

### Capacity

A group reserves its busy time divided by the job's target utilization. A worker's *load* is the fraction of its slot that
its subtasks reserve, at its node's speed. At a load of 1 it runs at the target utilization.

| Resource | Limit |
| --- | --- |
| Worker | The subtasks of one job on one slot share a thread. Subtasks of one group take separate slots. |
| Node | Workers of different jobs are separate processes, so only their sum is limited, by the node's slots. |
| Memory | Each worker counts as 64 MiB. State may exceed memory. |
| Disk | State, with both copies of what is in transit, fills at most 85% of the disk. |

A paused job keeps its reservations, and so does a new or resumed one for 10 minutes or until its first rescale.

### When a job moves

For every move, the job is levelled over its present nodes, over fewer, or over enough new ones. A job that starts, or is
smaller than a slot, goes to the fullest nodes that hold it. The cheapest result is applied if it lowers

    horizon × (slots held + price of overload) + price of the move

| Term | Value, in slot seconds. *W* is the job's slots plus 4. |
| --- | --- |
| Horizon | How long the condition has lasted. |
| Slots held | Those of the nodes that would be empty without the job. |
| Overload | 4 × *W* × *x*³ each second. *x* is the part of the way from the target utilization to saturation that the busiest worker or node has gone. |
| Move | *W* × (0.8 + the seconds of its transfer). |
| Transfer | 100 MB/s per node, or 3 ms of CPU time per MB in a worker's idle time, whichever is slower. The job's own rescales correct it. |

| Observation | Proposed move | When |
| --- | --- | --- |
| A job starts, or the policy or a user changes its parallelism | Place it | At once |
| A node drains, terminates, is partly cut off, or its disk passes 92% | Empty it, or one of its workers | At once |
| A worker or a shared node has *x* above 0.25 | Level the job, or move the jobs nearest to twice the node's excess | When it pays |
| The nodes in use have a node's worth of slots beyond the forecast | Empty the node with the least load and the fewest jobs | When it also pays for starting a node again |
| A node stays slow | Replace it | When its lost work pays for starting a node |

For example, take a target of 0.75, saturation at 0.95 and a transfer of 3 s. A worker that is 82% busy has *x* = 0.35, and
is relieved after 3.8 / (4 × 0.35³) = 22 s. One that is 95% busy is relieved at once. If that job has 14 slots, and nodes
have 2 slots and start in 60 s, it releases an unneeded node after (18 × 3.8 + 2 × 60) / 2 = 94 s.

- **Waiting for nodes.** A move that needs new nodes requests them. If freshness is at risk, the part that fits is applied first.
- **Steps.** A long move of a job that is short of capacity becomes several rescales, in which new subtasks get growing
  shares. The rest of their
  group carries the remainder meanwhile, so a slow node's state goes to many nodes at first.
- **Withdrawal.** A scale-down or migration is aborted if the job saturates during its transfer.
- **Never consolidated:** jobs in the `restart` mode, with the `static` policy, with a backlog, with incomplete metrics, or in a
  period without scale-down.

### Node speed

Speed is expected over actual time per record, relative to the median node. `streamscale nodes` shows it, about 3 s after a
change. The policy sees loads at speed 1, so a slow node causes no scale-up. A node below 0.7 is *slow*. A job leaves slow
nodes in one move if they are at most 5% of its nodes, and otherwise gives them smaller shares.

A job that runs on one node has nothing to be compared with. If that node slows down, the policy sees a higher cost.

### Nodes and spare slots

A *spare slot* is a whole slot that nothing reserves. Any move or recovery takes spare slots at once. The cluster holds
those of the policy and of `--min-spare-slots`, within `--max-nodes`. Where nodes start more
slowly than the freshness target, a job is not packed so tightly that losing a node would leave the others over 80% busy. If
it already is, it gets a spare node. `streamscale nodes` shows the target and its reason.

Failed and overdue node requests are repeated. An empty node is released once its minimum billing time has passed.

### A full cluster

Capacity goes first to what jobs need to stay fresh, longest wait first, and then to draining backlogs.

| Case | Result |
| --- | --- |
| A scale-up does not fit. | The largest part that fits is applied, bottleneck first. The rest is refused as `cluster_capacity`. |
| A scale-down's state does not fit. | It goes as far as fits. The rest is refused as `state_fit`. |
| A job lacks what it needs to stay fresh. | Paused and new jobs give up unused reservations. For 30 minutes no other job gets subtasks for a backlog. |
| A new job, a manual rescale or new bounds do not fit. | The job runs on fewer slots than it reserves. Disk and memory limits still hold. |

### Recovery

The coordinator places lost subtasks itself, with the same levelling, and without a controller or a new node. A lost subtask
restarts on a spare slot, or its group's survivors divide its key groups, whichever adds less lag. Survivors restore in
parallel, so they take large state and the subtasks of wide groups. Any overload that remains is then an ordinary observation.

### Evaluation interval

The controller evaluates each job once a second. With more than 700 jobs it evaluates them in rotation, each at least
every 7 s, and parallel or lagging ones more often.

## Rescaling

### Phases

| Phase | What happens | Deadline | On failure |
| --- | --- | --- | --- |
| reserve | The start is logged. Agents reserve CPU, memory and disk, and start the new workers | 30 s | Nothing has changed |
| prefetch | Workers open and test their new connections, and new owners load their key groups in rounds. Old owners keep processing | Per round, 60 s plus 1 s for every 2 MB that one worker or one concurrent read loads, or plus a copy's planned duration; at most 12 rounds | The new workers stop. The job does not roll back |
| switch | After an extra checkpoint, old owners send the remaining changes. Only their receivers wait | 120 s | The job rolls back to the old assignment |
| commit | The first checkpoint of the new assignment commits it. Old copies are dropped | That of any commit | The log decides |

### Prefetch

Before each round the coordinator estimates the committed state that is still missing
(`cluster/coordinator/prefetch.py`). At a few MiB per worker, it switches. Up to 256 MiB per worker comes from the old
owners if that is quick and no slow node is involved, and anything else from the checkpoint store. If rounds stop getting
shorter, the switch goes ahead if the last one took at most 10 s; otherwise the rescale is aborted.

Rounds are throttled so that records and checkpoints keep priority for the CPU, disk and network. Concurrency of store
reads follows their latency, so the store's bandwidth needs no setting. A part that is lost between workers aborts the rescale.

### Which key groups move

`graph/balancing.py` assigns key groups by measured record rate and size.

- A changed placement moves at most 1.25 times the bytes of the removed slots, or of the added slots' even share.
  Isolating a hot key group can move more.
- A key group with more than an even share of the load gets a slot of its own.
- If balancing load would put too many bytes on a slot, only bytes are balanced.
- An unchanged placement is rebalanced only if that lowers the largest load by 4% or the largest size by 15%.

### Cost of a small move

Workers receive only the difference between the two assignments. Only the nodes whose workers gain key groups are asked
for reservations. If the placement is unchanged, as when load is shed from a slow node, the prefetch waits only for the
old and new owners. The other workers just change their routing at the switch.

`python -m benchmarks.wide_transitions` measures the coordinator's share at 3,000 subtasks on 750 nodes.

### States of a job

`cluster/coordinator/transitions.py` has the table. A failure leads from any state to `Waiting`. A failure that affects
only new workers leads from `Reserving` or `Prefetching` back to `Running`.

| Change | States |
| --- | --- |
| First placement | `Waiting`, `Placing`, `Launching`, `Running` |
| Recovery | `Waiting`, `Launching`, `Running` |
| Live rescale | `Running`, `Reserving`, `Prefetching`, `Switching`, `Running` |
| Restart rescale | `Running`, `Reserving`, `Stopping`, `Relaunching`, `Restoring`, `Running` |

## Keyed state

### Local layout

Each worker has one `StateStore` (`engine/state/store.py`) for each keyed or window operator that it runs. The local
copy is a cache: the checkpoint store holds the only durable one, and a new process never reads an earlier one's files.

| Part | Content | Location |
| --- | --- | --- |
| Rows | For each key, a 24-byte header (128-bit identity, epoch of the last change, key group), the fixed-size columns, and 24 bytes for each `bytes` column | Memory up to 64 MiB, then a memory-mapped file with a 4-byte checksum for each row |
| Index | Open addressing, 4 bytes a slot. It grows incrementally, so growth does not pause the job | The same |
| Values | The content of `bytes` columns | In the row up to 13 bytes, otherwise in append-only files that the kernel caches |
| Undo log | The previous rows of keys changed since the last commit | Memory |

The epoch field limits a job to 2³² epochs (13 years at 10 a second).

Every operation works on a whole batch. Value files are rewritten in the background once their ratio of dead to live
bytes exceeds the disk's ratio of free to used bytes, bounded to between 12% and 60%.
Freed rows are reused, but the row array does not shrink
until the worker stops, so keep large values in `bytes` columns.

### Disk space

An operator's reported state size is its live bytes. Overwritten values also stay on disk until the next commit, for a
rollback. Once the files of all workers fill 92% of `--node-disk-mb`, a worker deletes those values early, and its
writes wait until its dead bytes are at most 6% of its live bytes. A rollback before the next commit then restores that
worker's state from the checkpoint store.

### Segments

A checkpoint uploads the rows that changed since the previous one, and only the values that were written: updating a
counter beside a 3 KB value uploads the row alone. A store that did not change uploads nothing.

`process` and `window` write only the values that their function changed. For a value of 1 KiB or more they write a
*patch*, which holds the changed bytes in a row of its own. Patches are merged as they accumulate, and the value is
written whole once they reach half its size. They count as state. A function still decodes and encodes the whole
value in each epoch that has its key.

A segment holds the changes to some key groups in the epochs `(since_epoch, epoch]`. One with `since_epoch` 0 is a
*base* and holds them whole. For each of its key groups, a segment supersedes those whose range of epochs lies within
its own (`checkpoint/catalog.py`).

```
header (version, schema fingerprint) | packing | index by key group | checksum | packed rows | values
```

Rows are packed: bytes that are equal in all of them are stored once, an integer key replaces its hash, and an unchanged
value takes no space. A counter with an integer key then needs about 6 bytes. Segments have version 3. Versions 1
(not packed) and 2 (no patches) are still read.

The manifest has the header's checksum, the index has one for each key group's rows, and each row has one for each
value. Everything is verified on every read, from local files too.

| Failure | Result |
| --- | --- |
| Corrupt or missing segment | The attempt fails with the object's path, and is retried with back-off |
| Corrupt local row, index or value file | The attempt fails before the data is used, and the worker restores its state from the checkpoint |
| Full local disk | The attempt fails with the system's error, and is retried from the last commit until there is space |
| Unreachable checkpoint store | Downloads are retried for 20 s with the reason in `status`, then the attempt fails |

The agent stores the small segments and output parts of all its workers as one bundle per checkpoint interval. State that
shares an object with output takes up space for as long as that output is retained, so larger state gets an object of
its own. An unusually slow request to S3 is sent a second time.

### Compaction

Compaction (`engine/state/compaction.py`) never reads segments. It exports from the local table everything that changed
after an earlier epoch, which supersedes the segments since then. It merges small deltas and those of a key group's
previous owner, and writes new bases once a restore would read over twice the live bytes, or too many segments or tombstones.

It is paced to add about half of a store's delta bytes, and workers start at random times so that a wide job's total
stays even. Large compactions run in the background, and no commit waits for them. During a rescale, only small fragmented
stores write new bases. All compaction waits until a restore has downloaded its values.

### Rollback and restore

After a failure, a surviving worker undoes its uncommitted changes and keeps each key group whose committed segments
are the ones that it wrote itself. For other key groups it loads only the rows, for all of its operators at once, then
processes records while it downloads the values.

| Reads | Rule |
| --- | --- |
| An epoch's values | Requested when its input arrives. The worker runs other tasks until they are there |
| A block of 2 MiB | Downloaded once reads of its single values have cost as much, so a restore sends at most about 5 requests per MiB |
| The rest | At 4 MB/s at least, and faster while the worker has idle time. At full speed if single values would cost more within 20 s |

Waiting for values is not the operator's busy time, so the policy does not scale up for it. Timers and windows that fire
during a restore wait for their values.

## Stored formats

### The log

| Part of a job's state | Meaning |
| --- | --- |
| Lineage | The job's random ID, and the random ID and first epoch of each term that committed for it. Sinks check their cursors against it |
| Savepoint | The offsets, watermarks and segment references with which a code version ended |
| Tombstone | What remains of a deleted job: its last attempt number. A new job of that name continues from it, in the same shard |

A log in format version 1 has entries named `N`, and no terms. The first coordinator that opens it appends a seal, which
earlier releases refuse to read, and continues it as term 0. Nothing is rewritten. To downgrade, restore a backup.

### Garbage collection

The coordinator that runs the first shard collects garbage for all shards every 10 s, in a child process. It deletes a
bundle when all of these hold:

- none of its segments is in a savepoint, or has been live since the latest fold;
- every job that wrote to it has committed past that write;
- each of its output parts was rolled back, has expired, or belongs to a deleted job.

The collector follows the logs, and lists each bundle 2 minutes, a day and 32 days after the time in its ID, which also
finds delayed uploads. It reads no retained output. The clock decides only when a bundle is examined.

A versioned bucket needs lifecycle rules. A commit makes no listing, and recurring
listings start after the keys that were deleted before.

## Guarantees and failure handling

### Commit and fencing

Jobs are grouped into *shards*, and each shard has one log of manifests in the checkpoint store. An entry can hold the
checkpoints of many jobs, and a checkpoint in which nothing changed writes nothing. Stored formats
describes the objects.

A coordinator takes over a shard by claiming its next *term*, then reading the log. It writes entries under paths that
include the term, up to eight at once. An entry is committed once it and its predecessors are stored, and a GET then
finds the next term unclaimed. Either a coordinator sees its successor's claim, or the successor sees the entry.

| Hazard | Defence |
| --- | --- |
| Two coordinators run a shard | The old one finds the new claim after its next write, and stops. Readers make the same check. |
| A write times out and applies later, even over an existing object, as on MinIO | No other coordinator writes that path, so it replaces only its own bytes. An entry that no successor adopted is ignored. Metadata writes are compare-and-swaps. |
| An entry is lost, corrupt or replaced | Each entry has its predecessor's checksum and names the latest acknowledged one. The error names the object. |
| A restored log commits an epoch number again | It does so under a term with a new random ID. Sinks stall if their cursor is not an ancestor of the log's head. |
| Messages from before a rollback | Every rollback commits a new attempt number before it is used. Coordinators, agents and workers ignore older ones. |
| A node returns with old local state | Its workers are stopped. Only a worker that took part in the latest checkpoint may keep its state. |
| A controller acts on an old view | A request names the generation and bounds that it was decided on. |
| A new coordinator has an old job record | Commits carry the record's revision; the coordinator reads the record again if its own is older. |
| A restored metadata store has an old job record | The log has a copy of each change, which replaces the record before it takes effect. |
| A sink publishes a part twice | The sink advances a cursor per key group in the same transaction. |

### Failure detection

| Fault | Evidence | Confirmation | Detected after | Response |
| --- | --- | --- | --- | --- |
| Agent exits | Its connection closes | None | At once | Jobs leave the node |
| Node is silent | No heartbeat; they are due every 0.25 s | The coordinator opens a new connection to the agent's port. If the agent answers, it gets 4 s | The silence timeout | Jobs leave the node |
| Packets between two nodes are lost | A worker's connection retransmits or does not open | The other host's kernel answers none of six new connections | 0.9 to 1.3 s | The job leaves one of the nodes. If several links fail, it leaves the node that they share |
| Node cannot reach the checkpoint store | The agent's probe fails, or has no reply for 0.5 s (10 s while the node's connections to the store move data). It sends one every 0.75 s, or every 5 s without jobs | Five writes by the coordinator succeed meanwhile, and at most half of the nodes are affected | 1 to 2 s; 10 s for a directory store that hangs | Jobs leave the node, and rescales onto it are refused until a probe succeeds |
| Worker is stopped by a signal | Its process state | It does not run during four checks | 1 s | The worker is replaced. The second time in 5 minutes, the job leaves the node |
| Node's disk is full | A worker fails | Under 16 MiB are free | At once | As for a stopped worker |

A node's *silence timeout* follows the longest recent gap in its heartbeats or in the coordinator's own checks, and is 1
to 4 s. If most nodes are silent together, the coordinator is more likely to be cut off itself, and waits 10 s.
An overloaded store also makes probes fail, so confirming a store fault takes twice as long for each other suspect, and
for each verdict after which the jobs have not committed. A store that throttles writes causes no verdict and no
takeover: each process spaces its writes by up to 2 s, and nodes combine the checkpoints that wait.

The controller replaces a failed node whose agent still runs. A job avoids a node with a broken link for 5 minutes. If
it fits nowhere else, it is `stalled`, and tries that node again every 10 s.

### Tests of the promises

| Check | Method |
| --- | --- |
| Promise check | An independent client records its input and all output while a real cluster fails under load |
| Fault scenarios | Fixed and random faults on real processes, with all output checked against a sequential run |
| Seeded interleavings | The coordinator's state machine and the log run in virtual time against model agents and workers, with two controllers, crashes, pauses, arbitrary takeovers, delayed and duplicated events, and writes that apply after their timeout. The tests also remove each safety check in turn, and require a violation |
| Model check of the log | The real writer and reader run on a store whose timed-out writes apply at any later time, unconditionally, and whose listings are not atomic. Control passes between them at every request. No acknowledged commit may be lost, and every reader must return the same commits |

```sh
pytest tests/cluster/coordinator
python -m tests.cluster.coordinator.simulation.faults 0 10000   # interleavings: first seed, count
python -m tests.checkpoint.log_model seeds 10000   # random schedules of up to four writers and a follower
python -m tests.checkpoint.log_model schedules 2   # three writers: every schedule with up to two preemptions or faults
```

### Promise check

```sh
sudo python -m benchmarks.promise_check --output /tmp/promises              # about 10 minutes on 8 cores
sudo python -m benchmarks.promise_check.power_loss --output /tmp/power-loss # discards unsynced writes
```

A run starts etcd, MinIO, PostgreSQL and a cluster whose roles have their own network namespaces and disks. Seven jobs
with windows, timers, a join, large values and external sinks read skewed and partly late events, while a client
rescales, upgrades and cancels them. About every 3 s the run kills, pauses or slows a process, drops packets, fills a
disk, corrupts local files, rotates an input, fails PostgreSQL over or restores a backup.

An oracle that shares no code with the engine then checks each promise against the recording. It also compares
`history` with the log, and the freshness in `status` with the lag that the client saw. It does not cover Kafka, TLS,
clock skew, `rollback --state` or operators with over 4 subtasks.

## Connectors

### Event time

- A record that is later than most of the 2 to 242 records after it, as from a device with a fast clock, moves neither
  that maximum nor the watermark. At a partition's end, a jump that outruns the clock moves the watermark once most
  records of the last 10 s have followed it, or it is the only one.
- If a partition has delivered late within `idle_timeout_s`, or is still silent after an outage, other partitions' records fire no
  timer beyond its watermark. When one partition alone stalls without warning, a key's record in another one does.
- A time more than 10 minutes ahead of the clock is *implausible*. The record is processed, but moves neither the
  watermark nor the merge. The clock is the file's modification time or the message's timestamp, unless the partition is
  already past that; then it is the node's.
- A watermark never passes the clock less `max_delay_s`, so a producer that is slightly ahead makes nothing late.
- A partition with only malformed or implausible records is idle.

### Unhealthy input

If over half of a partition's last hundred or so records, and at least 10, are malformed or implausible, `status` shows
the job as unhealthy and names the partition.

### File events

A checkpoint stores each file's inode and a checksum of the first and the last 4 KiB that were read. **A partition
continues in the file that has those bytes**: the same inode under any name, or else a copy with the same name or a
rotation suffix (`.1`, `-20240131`), or a compressed file of one. If there is none, and the job had not finished the file, it
fails and names it: restore the file and its successors, or resubmit with `skip_deleted=True`.
Any other matching file is new.

| Event | Result |
| --- | --- |
| A new file | Read from its start, within about 2 s of its first record |
| A half-written last line | Waits, and is a dead letter if the file is finished. A whole JSON object is read without its newline |
| A byte order mark, blank lines, or CRLF or CR line ends | Accepted |
| UTF-16, a JSON array, or objects that span lines | Dead letters |
| A file is deleted while the job runs | Read to its end. Its worker follows it until its writer closes it |
| A file is moved away, or to a name that does not match | Finished once it has not changed for 5 s, and continued if it grows later |
| A removed file returns, or is restored with its modification time | Only what follows the old position is read |
| A new file has the name and the content of a removed one | Read whole, with a warning |
| A file is removed before the job has opened it | A warning |
| Bytes that were read are edited | A warning. Each worker verifies about 1 MB/s of its modified files |
| Rotations, by renaming or `copytruncate`, also while the job is stopped | Every generation since the job started is read, in order |
| A rotation compresses a file (`.gz`, `.bz2`, `.xz`) before the job has opened or finished it | Read from a temporary copy in `TMPDIR` |
| Any other compressed input file | Ignored if it is older than the job, and otherwise a warning |
| The directory is copied to another volume, or a file is replaced by a longer copy | Reading continues |
| A file is truncated or overwritten without a copy, or leaves the directory while the job is stopped | The job fails |

### Kafka positions

A checkpoint stores the topic's ID, and the leader epoch and a checksum of each partition's last message, which is
fetched again to verify it. If compaction has removed that message, the broker is asked where its leader epoch ended.
Retention deletes that evidence too, so it must be longer than the job is ever stopped or behind.

## Autoscaling Apache Flink jobs

### The default query

The default query separates deployments of one job name by `job_id` and by labels such as `namespace` and `cluster`. It
takes the observed job's series and those of the job IDs that preceded it. The report warns if several deployments
match, and if history is missing. A job with under 1% of `--history-s` is skipped.

### Rescales

- **Metrics** are differences of counters from the aggregated endpoints. A cycle sends 7 requests, plus one per vertex
  and one per source. Each job has its own loop and each cluster its own connections. A rescale is deferred if a
  subtask is not covered, or if the metrics are over 30 s old or stem from before a restart.
- **Forward groups.** Vertices joined by `FORWARD` edges get one parallelism. `--apply` also sets their lower bounds
  to their upper bounds, on attaching and without a restart. When slots are short, the job then waits for a
  TaskManager instead of running with a `REBALANCE` edge, so keep spare slots. The bounds stay after the command ends.
- **Slots.** A scale-up takes only free slots, bottleneck first. A scale-down that frees no slot is skipped.
- **Restart cost.** Each rescale is timed from the trigger of its checkpoint until all subtasks run. A costlier job
  scales up in larger steps and waits longer before it scales down.
- **Requests are followed** until all subtasks run at the new parallelism, or are withdrawn at the deadline. Some Flink
  versions wait for a checkpoint before they rescale, so `--apply` triggers one. After an error or a timeout, the
  requirements are read back.

### Promises with two controllers

Flink's API has neither a conditional write nor fencing. Run one `--apply` process per job. Two treat each other's
rescales as overrides, and:

| Promise | On Flink |
| --- | --- |
| Exactly-once output | As good as the job's checkpoints and sinks. A rescale is a restore from a checkpoint. |
| Order per key | As Flink gives it. No request turns a `FORWARD` edge into `REBALANCE`. |
| Forward-linked vertices are equal | Holds. Each request replaces the bounds of all vertices at once, and the last one wins. |
| Parallelism is within bounds | Holds if both have the same bounds. After a change of bounds, a delayed request can violate them until the next rescale. |
| One rescale in flight | Not guaranteed. Each process rereads the requirements before it writes, but two writes can cross, which costs an extra restart. |
| Incomplete metrics defer; state must fit | Holds when a request is decided. A paused process can send it after it is out of date. |
| Output at most 5 s behind | Not guaranteed with any number of controllers: each rescale restarts the job. |

## Writing a job

### Idle input

- A partition or source with nothing to read for `idle_timeout_s` is left out of the minimum. When all stop together,
  that is an outage: their timeouts start when the first one resumes, and the last window closes only after newer
  records arrive. After `idle_timeout_s` of such silence, the watermark passes those that end over 5 s before the
  latest, unless they were steadily lagging. If the source has no `time` field, the watermark follows the clock instead.

## Operations

### Dashboard

The fleet page lists jobs, including Flink jobs, with problem jobs first. Its first two tiles
filter the list. It also explains the saving, and shows each node's measured speed and the slots that are held for a job's incident.

A job's page shows why it lags or fails, its graph, its headroom and freshness budget, and its history. An
operator's colour is its own share of the time of its busiest subtask. Charts cover at least the last day
in at most 240 points. Each point is the maximum of its interval, and an outage is a gap. Times are in
the browser's zone.

### Controller failover

| State | Stored in | Lost in a crash |
| --- | --- | --- |
| Jobs, settings, rescale requests, held nodes | The metadata store | Nothing |
| History | `controller/` in the checkpoint store | About the last second, or more while over 100 jobs a second have a new entry. A job's latest rescale is recovered from its coordinator |
| What the policy has learned, charts and `logs` | The same | The last 10 s; above 100 jobs, 0.1 s per job |

Backup and restore covers the loss of a store.
