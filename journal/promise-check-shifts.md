# The promise check with shifts

An independent test of [shifts](shifts.md), collections, the Kafka connectors, `JobSource`, rolled files and long epochs. All figures are measured,
on 5 cores that other work shared. The check needs 8 of its own, and they were saturated, so its timing results say little. Its [method](promise-check-method.md) is described separately.

## Making jobs shift

| Option | Result |
| --- | --- |
| A cost that moves between subtasks | It tests the real planner, but moves only one operator's key groups. The `relay` job does this |
| A random shift whenever the planner has none | The planner returned each loan at the next checkpoint, so none was long. Seed 7101 ran like this |
| Random shifts instead of 90% of the planner's decisions | Chosen: long and repeated loans in every group, partitions included |

The coordinators log each shift for the fault injector. The output confirms them: a key changes its process ID within one attempt and generation.

## Runs

The rate fell as jobs were added. Each job's sleeping load is a fixed fraction of the rate, so it stayed the same.

| Seed | Jobs, events/s | Faults | Shifts | Keys seen moving | Wrong, repeated or reordered | Liveness | Timing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | 8, 400 | 19 | 1,664 | 4,920 | **2,306 wrong** (bug 1) | 1 | 3 |
| 7102 | 8, 400 | 60 | 3,174 | 19,073 | 0 | 1 | 197 |
| 7103 | 9, 300 | 60 | 3,087 | 11,754 | 0 | 1 | 87 |
| 7104 | 10, 250 | 80 | 4,122 | 10,497 | 0 | 1 | 21 |
| 7105 | 10, 250 | 60 | 3,665 | 9,593 | 0, but see below | 2 | 75 |
| 7106 | 10, 200 | 40 | 4,160 | 5,594 | 0 | 2 | 48 |

No run had isolated faults, so the limits on gaps after single faults were not checked. The `relay` job fell behind in every run, and accounts for the liveness violations (problem 7). In seed 7106, `pipeline` and `autoscaled` needed 106 s too.

- Seed 7105 ended while `relay` still had a backlog, after the cores had also served a power-loss run. The check reported 14,982 lost records and one differing `read`.
  They are the unprocessed end of each partition. It also reported 106,960 early expiries, because a final `read` that printed nothing had no time. The check now waits while a backlog
  shrinks, and times an empty `read`.
- In seed 7103, the understated freshness that was printed came from the oracle, which timed a processing timer's results from their events. It now uses the timer's time.
- In seeds 7104 and 7105, `status` understated the lag of PostgreSQL by 1.2 to 2.5 s, at lags of 25 to 129 s. The tolerance is 1 s. The cause is unknown.
- That power-loss run (seed 7111, 4 losses) reported the last 6 events as missing from the external sinks. Their files were written 17 s after the events, and the check waits 8 s.
  Seed 7112, with 3 losses and no other run on the cores, had no violation.
- In seed 7106, the coordinator once logged a median load of 208 for the nearly idle `JobSource` job, and one of that job's rescales was aborted without a fault. Neither was investigated.

## What was found

| | Problem | Found by | State |
| --- | --- | --- | --- |
| 1 | A borrower dropped the key groups that it had borrowed a second time, once its disk was under a quarter free. Their keys restarted from empty state | Seed 7101 | Fixed |
| 2 | A bare `except:` in a job's function hid a failed read of a collection's page, and the wrong result was committed | Reading | Fixed |
| 3 | A peer copy of a lent key group had older rows than the receiver's prefetch, and failed the rescale | Reading, after a failure in 1 of 80 new seeds of the store's model | Fixed. That seed itself copies from an earlier epoch than a coordinator would, and still fails |
| 4 | Frequent shifts abandoned every background compaction: 395 segments after 400 checkpoints. Borrowers kept all tombstones: 47,244 rows instead of 2,700 | Three stores with 2 MB of state | Fixed: 79 segments, 3,272 rows |
| 5 | A crash between a scale-up's two switches left the added subtasks without key groups | A killed worker | Fixed |
| 6 | A loan that begins while the lender still downloads gets no new base until its return: 17 MB stored for 2 MB after 400 checkpoints | As 4 | Open when last measured |
| 7 | Under a backlog, a slowdown that moves to a borrower every 7 s prevents the catch-up | The `relay` job | [Known issue](../docs/known-issues.md) |
| 8 | A switch returns loans whole and in memory. With 1.2 GB of values on nodes of 500 MiB, one worker was killed for its memory, and a switch paused for 6.5 s | A slow subtask, then a rescale | Open. The handover no longer repeats what the receiver has prefetched |

## What held

Each of these ran once on real processes, with all output verified.

| Case | Result |
| --- | --- |
| Equal subtasks at utilizations of 0.6, 0.75 and 0.85 | No shift in 75 s |
| One key with a third of the records, at loads of 0.5 to 1.1 | At most 3 shifts after each change |
| Disks of 135 MiB with 123 MiB in use | At most 125 MiB in use. The slow subtask lends too little, and falls 17 s behind |
| Three upgrades, each followed by `rollback --state`, during loans | Every count is right |
| 54 existing tests of files, backups, upgrades, collections and `JobSource`, with random shifts | All pass |
| 12 mostly idle jobs with rotated files, windows and both kinds of timers, and a killed worker every 6 s | Each due result appears once. Records and processing timers take at most 4.5 s |
