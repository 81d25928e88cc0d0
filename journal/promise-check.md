# The independent promise check

## Problem

`bench` checks synthetic jobs against a sequential run that replays the engine's own cuts, and its faults come one at
a time. That leaves out what users touch (file input, per-record state, timers, external sinks, `read`, manual
rescales, upgrades) and every overlap of faults. `benchmarks/promise_check` was written from the design and the docs,
by a model that had written none of the system. [The method](promise-check-method.md) lists its checks.

## The oracle

| Option | Verdict |
| --- | --- |
| Replay the cuts in the manifests | Rejected: it trusts the log that is under test |
| Compare final aggregates | Rejected: misses reordering, and errors that cancel out |
| A digest chain per key | Chosen |

Keys that occur in one partition have exactly one correct output. For re-keyed records, any interleaving of partitions
is correct, so the oracle checks the set and the order per partition, and replays the observed order to check state.

To see that it can fail, it ran with 12 faults against two deliberately broken copies:

| Defect | Reported |
| --- | --- |
| The PostgreSQL sink ignores its cursor | 299 duplicated rows, 89 out of order |
| A rollback ignores the undo log | 813 wrong records, 270 events twice in a window or timer |

`tests/benchmarks/test_promise_check.py` does the same for each kind of violation on a small recording.

## Findings

| Symptom | Cause | Fix |
| --- | --- | --- |
| P5: 105 MB of state on a 101 MB disk, in 2 of 7 runs | After a failover or a switch, a manual rescale carried a size of 0 or 83 MB, which agents then reserved | The coordinator reserves at least its own measurement, and ignores sizes from an uncommitted generation |
| P5: 96% of a job's key groups on one node, 0.1% over its disk | Balancing by load let a subtask hold 256 MiB whatever it had reserved, and any amount in a recovery | Both allow 1.15 equal shares, or a tenth of the smallest disk up to 256 MiB |
| A job stayed `failing` for good after a node loss | Two subtasks on one slot reserved more than the recovery had planned. The node refused, but had only surviving workers, so nothing was moved | Reservations follow the scheduler's shares. A second refusal moves everything, and the controller is told if nothing has room |
| P3: the API showed a parallelism outside the bounds beside it, in 5 of 5 runs | Bounds came from the job record and parallelism from the summary. The log was right | Summaries carry the committed bounds |
| A scale-down that fitted nowhere became a request for the old placement, with wrong loads | The overcommit path kept the surplus subtasks | It drops them |
| Running jobs were `pending` after a controller failover | No summary had arrived yet | They are `unknown` |
| One paused node stopped a job for 10.4 s | Recovery charged only a fraction of a lost subtask's state to the surviving slots, and planned 106 MB for a 101 MB disk. Five nodes in turn refused that plan | Every node that absorbs state is charged (`70fc54c`) |
| P4: 5.0 s for a new job that needed a second subtask | On a full cluster, the slots of paused jobs were offered one cycle after the refusal. In between, the job began a migration of 2 s at its old size | The cycle is planned again at once (`9ebf5f4`) |
| P4: 5.3 s for the same job, which still migrated first in 7 of 8 runs | The diagnosis above came from reading the code, and one run at 2.7 s had seemed to confirm it. A trace showed another cause: the reservation rises with the first sample, while the policy waits for more, so node relief moved the job | Relief skips a newly measured job that is overloaded (`61b7948`) |
| A resumed job with large state stayed `pending` for good | Its last size was outside its new bounds and was discarded, with its state size. At the minimum parallelism its state fitted no disk | It resumes at a size that holds its state (`2890868`) |
| **P1: 8 of 4.5 M events were in neither a window nor the dead letters** | A checkpoint took all of a worker's dead letters up to its epoch. After a switch, the new generation's first checkpoint could finish before earlier ones, on a worker that now had fewer operators. The earlier ones committed without their letters, and the aborted rescale discarded them | Each checkpoint has its own list (`a7bd952`) |
| **P1: one checkpoint's 1,465 records were in the output twice** | A coordinator was killed while it created log entry 1226. MinIO acknowledged the successor's fence as 1226, and then replaced it with the dead coordinator's entry. Both had committed epoch 237 | [Two fences and a read-back](manifest-log.md#a-store-that-overwrites-a-fence) (`6cf7e96`) |
| P4: 5.3 s, 9 s after the last fault | A coordinator gave a shard to one that had returned. The rollback cost 2.2 s while the job was still 3.1 s behind. The load average was over 100 on 32 cores, and gigabytes of MinIO's trash were being deleted in those seconds | The move waits up to 60 s for lagging jobs (`d625b7f`) |

Each fix has a regression test.

## Episodes that were no violation

| Episode | Explanation, from the runs at `2ec2054` and `c45e194` |
| --- | --- |
| Jobs `unknown` for 24 s | The span held only 4 to 7 samples. In one case three consecutive isolated faults killed all controllers, and each sample came just after a restart. In the other, a MinIO outage was followed by a kill of all processes and then of the new leader |
| A job `pending` for 4 to 10.5 s | Apart from the first start (up to 4.2 s), each episode overlapped faults of a node, a coordinator or a controller. None was traced further |
| Parallelism 4, 1, 4 within 21 s | The cluster was full, so the subtasks that only drained a backlog were [reclaimed](../docs/scheduling.md#a-full-cluster), while the rate was at a fifth of the steady one. The traffic's period of 70 s explains most other reversals |

## Coverage of prefetch

Only the large job had more than the 4 MiB that a switch hands over directly, and it deletes no key. The pipeline's
users now have 2 KB of state each, so tombstones pass through prefetch rounds too. The report counts the rounds.

A second copy from the old owners needs over 50 MB in small segments, which is rare here. Two runs therefore used a copy
of the source with a handover limit of 30 KB, parts of 100 KB, and a further round after any copy of over 20 ms.

## Mistakes in the check itself

- It required source order across a key's windows. An out-of-order event can join an earlier window that is still
  open, so that is not promised. It now requires order within each window, ascending windows and the right window.
- It measured P4 while the autoscaled job still had a backlog, in a cluster whose slots were all held by paused jobs
  (13.9 s; the scale-up was refused, with that reason). It now switches those jobs to advisory mode after the faults,
  and requires all jobs to catch up within 90 s before it measures. A paused job does keep slots that it does not use.
- It judged that by the age of the oldest unread event. When the producer itself stalled for 2 s and then wrote about
  600 events at once, a job that was still draining the backlog of a fault seemed to have caught up (6.0 s, with a
  commit every second at full capacity). The same 3 s are now counted in events.
- A job that the client had cancelled 3 s earlier had no backlog yet, so its restart counted as steady load (8.2 s, of
  which 7 s were a wait for nodes that was not examined further). Every job must now also commit input from after the
  last request.
- gRPC's fork handlers aborted the harness's restart of PostgreSQL. They are now off, in the cluster's processes too.
  4,940 process starts under uvloop, as in the controller, did not fail with them on.
- P4 also fails, at 6 to 7 s, when the machine's load average is five times its core count. The limit was left as it is.

## Review of the last two corrections

A second model, which had written neither the system nor the check, reviewed `e20de91` and `8142cd3`.

| Correction | Verdict |
| --- | --- |
| `e20de91`: catch-up is counted in events | Sound. A burst of 600 events is not steady load, and at a constant rate the two conditions are equal. The limit of 5 s is unchanged |
| `8142cd3`: every job must first commit new input | Right about P4, since a job that is restarting is not under steady load, but **not as strict**. It left the restart with no limit but the 90 s timeout, and so hid a fault of the product |

The hidden fault was the 7 s wait for nodes. It was later reproduced as 9.1 s: a silent node that was being released
counted against `max_nodes`, while the control loop waited for its replacement. Since `22b1daf` the wait is 1.2 s. The
recordings of the two failed runs no longer exist, so the review rests on the diffs and on the descriptions above.

The earlier correction for paused jobs (`42b8e93`) hid a fault too, because it changed the workload until the failure
went away. Without it, the autoscaled job was refused a second subtask in 3 of 3 runs, in one for 108 s, while the jobs
used about 2 of 14 slots. `7645982` gives a paused job's unused slots to a job that lacks them.

All three had one cause: the system's own output decided when measuring began, and nothing was measured before that.

| Before | Now |
| --- | --- |
| Paused jobs became advisory before P4 was measured | They stay paused |
| 90 s for output to resume after the last fault or request | 10 s. Isolated faults have the same limit, or 6 s for a node or coordinator |
| P4 for 10 s, from when all jobs were within 3 s at the same time | For each job, from when it is first within 3 s, until 20 s after all are |
| P4 only for `read` of records that have an event ID | Also windows, timers, files and PostgreSQL |
| 150 events/s; one subtask sufficed for every job | 1,000 events/s; the autoscaled job needs two, and output parts exceed the size that a manifest holds |

The 10 s limit would still pass a restart of 8.2 s, as no promise is stricter. The report therefore prints the longest
gap after each kind of fault, and each job's time to catch up.

Starting P4 a fixed time after the last fault was rejected: the backlog at that time depends on the faults, and the
policy lets a small one drain by itself.

The new gap check had a mistake of its own. It counted a gap that began just before the next fault, so a permitted wait
for MinIO was charged to the fault before it. `3207b53` ends the measurement at the next fault, and another model
checked that change.

## Power loss

SIGKILL keeps the page cache, so killing all processes tests no fsync. `power_loss.py` puts the cluster on an ext4
image and continues from a copy taken while it is mounted. With the fsync of file contents removed from the product,
the first restart failed on a truncated file. It uses SQLite and the directory store, whose durability is the
product's own code.

Runs of 3 power losses at `bd5f66b` and `3b5e5ec`, and of 20 at `3207b53`, `2890868`, `61b7948`, `c45e194`, `d625b7f` and
`6cf7e96`, found nothing. Nor did two runs of 5 whose first three starts ran the roles of the released `336e1e5`, and the
others those of `acbb331` or `2890868`.

## Runs

| Faults | During a rescale | Result |
| --- | --- | --- |
| 300 | 171 | The stuck job, the API's bounds, and the first two mistakes above |
| 630 | 392 | P5 |
| 1,008 | 654 | The third mistake, in one of nine runs |
| 672 | 491 | Nothing |
| 1,040 | 736 | Nothing, but gRPC ended 3 of 16 runs (seeds 200 to 215, as below) |
| 1,200 | 870 | The second P5 defect and the fourth mistake; one run could not bind PostgreSQL's port |
| 1,280 | 909 | Nothing, at commit `8142cd3` |

At 1,000 events/s unless stated, with the stricter checks:

| Commit | Seeds | Faults | Result |
| --- | --- | --- | --- |
| `d27edcd` | 300, at 300 events/s | 8 | Paused jobs: no catch-up in 90 s. The run then ended before the pipeline had drained its backlog, which was reported as lost records; a failed run now waits for them |
| `298765c` | 302, 303 | 106 | Paused jobs: latencies of 8.0 and 8.3 s, and no catch-up in 90 s. 25 gaps from the mistake in the gap check |
| `3207b53` | 304 to 307 | 321 | Nothing. Seed 307 could not bind PostgreSQL's port: `allocate_port` drew from that machine's ephemeral range |
| `acbb331` | 300, at 300 events/s | 8 | Unknown: the log was deleted by mistake before it was read |
| `a51697d` | 300, at 300 events/s | 8 | Nothing |
| `ac06863` | 310, at 500 events/s | 67 | Nothing |
| `323bdc4` | 307 | 87 | The gap of 10.4 s |
| `98d86c9` | 307 | 87 | The latency of 5.0 s |
| `0a4ef39` | 311, 312 | 204 | No violation. A job was pending for 6.5 s until new bounds happened to free it; see the findings |
| `9ebf5f4` | 307 | 87 | Nothing |
| `2890868` | 320 to 327 | 1,016 | The lost dead letters, in seeds 324 and 327, and the latency of 5.3 s |
| `61b7948` | 320 to 327 | 1,016 | Nothing |
| `bf664c8`, low prefetch limits | 400, at 300 events/s | 40 | P4: up to 11.1 s for the pipeline, at a load average of 36 to 96 on 8 cores |
| `3912402` | 401, at 500 events/s | 30 | Nothing |
| `2ec2054`, low prefetch limits | 402, at 500 events/s | 80 | Nothing |
| `c45e194` | 410 to 417 | 1,016 | The duplicated checkpoint, in seed 414, and the second latency of 5.3 s, in seed 416. MinIO's trash, about 1 GB per run, nearly filled the disk and was deleted during the run. The pipeline once needed 65 s to catch up |
| `6cf7e96` | 410 to 417 | 1,016 | Nothing |

A seed fixes the random draws but not the timing, so a repeated seed does not replay a failure. The lost dead letters
occurred twice in 1,016 faults, so one clean run is weak evidence for that fix; its regression test is the stronger.
The same holds for the replaced fence, which occurred once: nothing shows that MinIO repeated it in the last run.

## Second round: after the rewrite of the log, state, connectors and failure detection

Another model that had written none of the system extended the check.

### Weak checks that were replaced

| Before | Why it was weak | Now |
| --- | --- | --- |
| P4 began when a job first caught up | Lag could grow to 40 s under steady load before that, and pass | Lag may grow by 10 s, and must then fall by 0.25 s per second. The same holds after each isolated fault |
| Operators of a forward group had equal parallelism in the API | The API has one value per group, so it was compared with itself | Two forward-linked operators write their process IDs into each record. Distinct IDs per checkpoint are also bounded by the logged parallelism |
| Only completed rescales were examined | An aborted one could commit its assignment, or report no pause. A history entry could stay `requested` | All three are violations, as is an abort with no fault or request near it |
| Any event with a delay could be late | Only delays of 0 and 20 s were sent | 10% of the events are delayed, many within 20 ms of `max_delay_s`. One may be late only if its own partition's earlier events allow a watermark past its window |
| `status` was not examined | | Every sample of its freshness is compared with `read`, the files and PostgreSQL |

### Dropping packets

| Option | Verdict |
| --- | --- |
| Processes hold their own traffic, as in `bench` | Rejected: the kernel still acknowledges, so detection by retransmissions and probes is not exercised |
| `tc` with a drop action, or `netem` | The test machine's kernel has neither |
| A blackhole route in the sender's namespace | Not tried: the sender would get an error at once |
| `ip rule ... blackhole` in a router namespace | Chosen. It is silent, one-way, and matches ports |

The namespaces use routed addresses in 127.0.0.0/8, so the test suite's servers and the local node provider work
unchanged. The cost is that TLS is not exercised.

### Mistakes in the check itself

- PostgreSQL trusted only 127.0.0.1, so the pipeline stalled in the first runs.
- New namespaces inherited `arp_ignore=1` on other hosts, and six runs did not start.
- `ip rule delete` treats a missing selector as a wildcard, and removed another fault's rule. That ended several runs.
- The final events were an hour ahead, which no longer moves a watermark. The last 773 window and timer entries of seed
  500 were reported as lost.
- Freshness was compared with a reader that was still starting, or printing old output after a restore.
- The final cancellations were not recorded, so the migrations that they aborted had no cause.
- After a slow restore, the overdue faults were injected 0.1 s apart.

### Findings

| Symptom | Cause | Result |
| --- | --- | --- |
| **P1: a restore lost 512 to 772 rows of an insert-only PostgreSQL table, in 4 of 6 runs** | The manual said to delete the rows written after the backup. Publication trails commit, so that included the backup's last commits, which the rewound cursors still covered | Fixed: rows carry `streamscale_commit`, and `--rewind` deletes them itself |
| A node was still held 90 s after all jobs were cancelled | The spare pool was sized from the recent peak of demand | Fixed: no spares for spikes without an autoscaled job |
| `status` was up to 3 s fresher than the output while a coordinator was silent | The age of a summary was added only once it was late | Fixed: it is always added |
| `status` is 1 to 2 s too fresh after a rotation | A file's records count only from its discovery | Open |
| `history` shows a completed rescale as `requested` for good | The controller crashed before it saved the outcome, and summaries hold only the latest rescale | Open; documented |
| A rescale was logged as aborted, and 23 s later as refused | Probably a restored etcd, which held the old request again. The generation check refused it | Open; seen once |
| `status` is over the target while a job that has just caught up is within 3 s; 254 s where the next value was 55 s | Input keeps the age of an outage until all of it is read | As documented, but a loose bound |

### Runs

The machines had 8 cores, and most ran at a load average of 2 to 5 per core.

| Commit | Seeds | Events/s | Faults | Result, without the accuracy of `status` |
| --- | --- | --- | --- | --- |
| `d9caf5e`, old check | 500 | 200 | 72 | The held node. The pipeline needed 175 s to catch up, at a load average of up to 16 per core |
| `c154a38` | 502 | 200 | 33 | A latency of 5.0 s, and a slow catch-up just after a restore |
| `c154a38` | 600 to 605 | 400 | 570 | The lost rows; 2 history entries; the rescale with two outcomes; a first start of 12 s; a slow catch-up just after a restore |
| `0696c51` | 503 | 200 | 100 | Windows and timers after 5.7 and 6.3 s |
| `4fca65b` | 611, 614 to 616 | 300 | 292 | 2 history entries; a gap of 7.0 s when a coordinator lost the store's responses. The rule deletion ended seeds 612 and 613 |
| `f12b9bf` | 620, 621, 623, 625 | 300 | 700 | 3 history entries; a catch-up of 91.7 s on a full cluster. The rule deletion ended seeds 622 and 624 |
| `306adc1` | 600 | 200 | 67 | 1 history entry |
| `21ff138` | 622, 624 | 300 | 220 | 1 history entry |
| `f42a6ac` | 1 | 500 | 5 power losses | Nothing |

## Third round: after delta deploys, value patches, event-time cuts and the new scheduler

A third model that had written none of the system extended the check. The question for dedicated machines: which timing
findings of the second round remain when each run has 8 cores to itself?

| Before | Now |
| --- | --- |
| No join, no failing call, and one fixed shape of a large value | The ledger job. Its join must equal one pass in time order |
| No lost transaction of a sink, and no abandoned epoch | PostgreSQL continues from an old copy; 60 events cost 50 ms each |
| A history entry was checked only if the log had its rescale | Every entry ends, no outcome changes, and every logged rescale is in the history |
| A stalled reader counted as understated freshness | `status` is also compared with the submission time of each checkpoint, without the reader's 1.5 s and during store outages too. What only the reader sees has its own name |
| The load average, which counts waiting processes | CPU utilization every 0.5 s |

One check became looser, because the documented rule changed: a timer may fire at a record of its key that is
`max_delay_s` past it. The old rule gave 76 violations in a minute. The new one needs such a record next to the firing,
appended before each record that the firing precedes.

### Findings

| Symptom | Cause | Result |
| --- | --- | --- |
| **P1: 4,006 rows were missing from PostgreSQL** | A sink reports lost output once per connection. A takeover rolled the job back 4 s after a failover, which dropped the queued repetition, and the surviving workers published over the gap | The repetition outlives the attempt (`68c412f`) |
| **P1: the same loss if the replica lacks a `--rewind`** | Found by reading that code, and reproduced in a test. The abandoned cursors set the first epoch to repeat | Cursors are verified again first (`5262c14`) |
| The join differed from its replay in 109 to 688 rows, in 3 of 6 runs | The engine read some records late. Their partition then counted as lagging, which bounds timers for `idle_timeout_s`. Three ways were found by reading and by a reproduction; the runs do not show which one began each episode | |
| | A reader took only its record limit of what arrived between its two polls, counted in bytes in an attempt's first epoch | It takes all ordered records up to the cut |
| | A file that appeared during a rescale was read after it | Partitions are added during the prefetch, and the merge always waits for them |
| | A file that is created between one worker's listing and another's poll; once in 20 rotations with paused workers | Open and documented. Its first records no longer make it lag. The check reports it as `order at a new file` |
| `history` lacked a completed rescale | The controller was killed within a second of two rescales, and a summary has only the last | A leader that meets an unknown rescale restores the ones before it from the log |
| A first start took 16 s | Seven new jobs reserve more than the 14 slots until they are measured. Agents refused the overcommitted start six times, although the manual allows it | A start may overcommit CPU, as a recovery does |

The first attempt to tell joining workers their missed partitions sent them a `StartEpoch` of their own. The seeded
interleavings failed with wrong output: an agent merges the reports of one relayed command. All now get the same one.

### Findings of the later runs

| Symptom | Cause | Result |
| --- | --- | --- |
| `read --follow` printed nothing for up to 98 s while the jobs were fresh | The store failed while the readers had 64 downloads ahead. Each failed one cost a wait of 2 s, also after the outage | It is repeated at once (`980cd58`) |
| Later records overtook a new file; found by reading, and reproduced in a test | Discovery was limited to 2% of the CPU time | A merged source discovers at every change (`a395509`). Its cost in a large, changing directory is not measured |
| `IndexError` in 8 evaluations of the policy | A trend whose earlier samples had expired | Fixed (`980cd58`) |
| 115 and 169 rows of the join differed from a replay | The open race of a new file. Both times it was the first epoch of an attempt, which took 3 and 6 s | Open. It needs a second exchange between the readers |
| Gaps of 6.2 to 8.9 s when a coordinator is paused, or cut off from the store or the agents | `PeerMonitor` does not count the 0.1 s of each probe, so its 3 s last 5.6 s while the host answers | The probe now overlaps the interval. The widest jobs were measured with the longer timeout |
| The last windows and timers of two runs were reported as lost | A handover or rollback in the 4 s pause before the final events makes them a jump, which is confirmed after 10 s. The check waits 8 s. Reproduced without a cluster: 0.01 s, and 10.0 s after a handover | Open; the check is unchanged |
| One of 13 readers exited: a log entry was missing | The others and the final `read` got it. It was written just before a pause of MinIO, so a late repeated write may have hidden it briefly. Not reproduced | Open |
| `status` was up to 7 s below the lag of PostgreSQL | Rows that a failover lost do not count in freshness | Documented |
| `status` said 5.1 to 8.2 s while a client saw 0.9 to 3.8 s, in 9 samples | Probably input that keeps the age of an outage until all of it is read | As documented |
| One checkpoint took 7 s after a restore | Epochs held over a second of work, probably from a low first estimate of the cost. They were abandoned after 16 s | Open |

### Runs

Each run had an 8-core machine and 500 events/s, at a median CPU utilization of 33 to 72%.

| Commit | Seeds | Faults | Result, without overstated freshness |
| --- | --- | --- | --- |
| `09de7fe` | 705 to 707 | 264 | The join in all three; the history entry |
| `a03feba` | 715 to 717 | 264 | The lost rows; the slow start |
| `91cb114`, `ab0066b` | 725 to 727, 735 to 737 | 0 | They did not start: the check passed an option that had been removed |
| `6e23aee` | 745 to 747 | 288 | Two had more failovers (31), rotations and worker kills. One row at a new file; the 7 s checkpoint; freshness after a failover |
| `8d3519f` | 806 to 811 | 516 | 115 rows of the join; one slow takeover; one reader 1.4 s behind `status` |
| `1750eac` | 903 to 911 | 1,008 | 169 rows of the join; the stalled readers; the reader that exited; the last windows; one slow takeover |
| `a395509` | 933 to 941 | 896 | The last windows; three slow takeovers; freshness after a failover. Seed 939 had not finished when its machine was returned |
| `68c412f` | 2 | 8 power losses | Nothing |

In the last two sets, no record took over 4.5 s under steady load, and `status` was never below the lag in the log.

## Totals of release 0.3

17 runs on 8-core VMs had 1,904 faults. In one, 169 join rows differed from a replay, and in two the last windows had not fired after 8 s. Four coordinator
faults stopped output for 6 to 9 s, readers stalled once, and one exited. Nine more runs had 1,008 faults and eight timing findings. One of them reported
1,367 missing records, which were later traced to a delay.
