# The promise check after the file source's rewrite, deferred shifts and the new operators

An independent check of the changes since b092c104. All figures are measured, and each run had 8 cores of its own. The [method](promise-check-method.md) is described separately.
**No run passed.** The first two had wrong output, whose cause is fixed. The last two had none, but all four failed on liveness, through the `relay` job.

| Seed | Code | Events/s | Faults | Shifts | CPU, median | Correctness | Liveness | Timing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8201 | Before the fixes | 400 | 77 | 5,498 | 56% | **851 duplicates** in 3 jobs; 82,588 in all | 1 | 1 |
| 8202 | With fix 3 | 400 | 77 | 5,474 | 56% | **1,629 duplicates** in 2 jobs; 7,342 in all | 1 | 14 |
| 8203 | With all fixes of the source | 400 | 77 | 4,088 | 53% | 0 of 2.4 million records | 1 | 21 |
| 8204 | With fix 4 too | 700 | 112 | 6,602 | 63% | 0 of 6.3 million records | 1 | 10 |

## Correctness

| | Problem | Found by | Fix |
| --- | --- | --- | --- |
| 1 | A file that appeared during a rescale was read twice. The old and the new worker each named it by its size, the coordinator admitted both names, and the owner read its own open proposal as a deleted file | Seed 8201. The duplicates of seed 8202 also start with a new file at a switch | A proposal is closed when another worker's name for it is registered |
| 2 | That did not suffice. With `copytruncate`, one partition followed the original and the other its copy, and generations could change their order | Random rotations with delayed admissions | The coordinator admits one epoch's discoveries, of workers that knew all partitions. A worker withdraws what it is no longer responsible for |
| 3 | After a restart or a handover, a partition looked empty until its archive of over 256 KiB was decompressed. Successors overtook it, a merge passed its records, and a table counted as loaded | Random rotations, continued from cursors of release 0.5 | The partition is unavailable, which holds back its series. A discovery that waits for an archive holds back the merge |
| 4 | The planner's loads grew to millions after the input had ended. The time of empty epochs was divided by a count with a horizon of 1.5 s, and multiplied by a rate with one of 5 s. No output was affected | A log | The demand counts as at most 8 times the rate at which a cost was measured |

For problem 2, the owner could have recognized the second name instead. It would have to do so while both compete for a file that is being copied, so preventing the name is simpler.
The existing random rotations missed 1 to 3 because they admit every partition at once, and decompress synchronously.

## Liveness: the moving slowdown remains

It is no effect of overloaded cores. After the faults, `relay` stayed 45 to 72 s behind for four minutes in seed 8201, while every other job caught up within 15 s.
A fast worker borrows up to 80% of the slow one's keys, and epochs grow to match. When the borrower becomes slow, the epochs in flight take up to 9 times as long.
The estimates then need seconds to follow, so the next shift arrives about when the slowness moves again.

Prototypes ran `relay`'s function alone under a backlog, once each for 42 s, with twelve such jobs on 2 shared cores. The check needs over 500 records/s, at 400 events/s.

| Option | Records/s with 2, 3 and 4 subtasks | Longest gap in the first 28 s |
| --- | --- | --- |
| Unchanged | 411, 337, 419 | 4 s |
| A: forget a worker's cost when a sample differs by a factor of 4 | 547, 324, 726 | 6 s |
| B: A, and returns are limited by the owner's recent cost, not its worst | 402, 807, 858 | 4 s |
| B, with shifts decided one epoch ahead | 542, 505, 539 | 4 s |
| B, with epochs that take at most twice as long if the fullest worker were the slowest | 235, 310, 344 | 1 s |
| The same, with 3 epochs in flight | 282, 280, 437 | 1 s |

None suffices with 2 subtasks, and A would react to single stalls of real hosts, so none was adopted. Try B with moderately smaller epochs on idle cores: the last two rows may have been limited by the CPU.

## Timing

| Violation | Count | Cause |
| --- | --- | --- |
| `relay`: freshness, catch-up and one gap of 6.8 s | 10 | The moving slowdown |
| `relay`: `status` understated the lag by up to 4 s | 14 | Each episode followed a new Kafka partition. Without `time`, the source lists partitions every 3 s, and `status` cannot count an unknown one. Its first records took 6 to 8 s |
| PostgreSQL: `status` understated a lag of about 20 s by 1.4 s | 12 | A failover lost rows, and the job was down until 21 s later. Only a running worker notices the loss. This may also explain [seeds 7104 and 7105](promise-check-shifts.md) |
| `status` overstated the lag by up to 4 s | 10 | During the first catch-up of seed 8202. Probably because it advances only when a polled end offset is reached; not traced |

## What held

| Test | Result |
| --- | --- |
| `python -m benchmarks.promise_check.queries`: all 32 example queries over bounded input. They have sessions, sliding windows, interval joins and tables | 2.5 million rows equal DuckDB's, through 116 requested rescales, 26 killed workers, 7 killed coordinators and 779 shifts, 330 of them in interim assignments |
| 20 new seeds of each of six worker tests of shifts, kept loans, joins, tables and window shapes, with most batches split by ownership | All 120 pass |
| 1,000 new seeds of the coordinator's simulation with shifts | All pass |
| A concurrent writer that rotates, copies and compresses in separate steps, with rollbacks, handovers and a bounded end | No failure after the fixes, in three processes of 200 s, and in 46 runs that continue from cursors of release 0.5 |
| Power loss | 8 losses and 68,520 events without a violation (seed 8211). A first run of that seed on 2 cores gave no verdict: output still arrived during the final read, which crashed the checker |

Download pacing and the cluster version were only read, and had no defect that loses data. The runs restart roles on a second build, but never raise the cluster version.
The check's input has no archives, and only two or three rotations in a run.

## Review of changed tests

81 test functions (174 cases) of b092c104 no longer exist. [75 have a replacement or a contract](removed-tests-contracts.md), and every test that page names exists.
The contracts marked as preconditions turn passing tests into silent skips of equal files. The manual states that, and the changelog's upgrade step now does too. The other six:

| Removed | Replacement |
| --- | --- |
| `slow_reads_run_for_the_given_fraction_of_the_time` | `reads_run_for_the_given_fraction_of_the_time`, with more cases |
| `concurrency_rises_while_reads_are_fast_and_returns_to_the_share` | `window_shrinks_with_the_queue_delay_and_not_with_the_latency`, and `test_download_pacing.py` |
| `every_read_of_a_prefetch_is_limited_and_no_read_of_a_restore` | `every_read_of_a_prefetch_has_a_permit`. Restores are now [limited too](download-feedback.md): `records_do_not_wait_for_the_limit_of_a_restore` |
| `first_read_of_a_tiny_share_starts_soon` | It had none. Added: `first_read_of_a_tiny_share_starts_once_the_limit_allows_it`. **It is weaker**, 3.5 s at 3,000 workers instead of 2.1 s at any share, since a fixed bound would exceed the job's limit. [Restored later](removed-tests.md#a-last-review) |
| `reclaimed_subtasks_return_only_once_the_cluster_has_capacity_for_them` | The policy changed: `reclaimed_subtasks_return_as_far_as_the_cluster_has_capacity_for_them`, and a new test bounds the repetitions |
| `uninstall_deletes_the_agent_pods` | `upgrade_replaces_the_agent_pods_and_uninstall_deletes_them` |

| Changed | Finding |
| --- | --- |
| The promise check decided every job's shifts one epoch ahead, not three | **That eased it**: the steady latency of `relay` was 4.2 s in seed 8201, and 12.1 and 5.2 s in seeds 8202 and 8204. The jobs that test the real planner have the product's lead again |
| Its zones, upgrade faults and random loans to added subtasks | As strict. The loans follow the planner's new rules |
| The coordinator's simulation and the store's model | Stricter. A third of the simulation's seeds keep the product's lead |
| `generation_that_expires_between_two_listings_is_reported` | It had lost its `copytruncate` cases. Restored: the job now fails there |
| PostgreSQL failover and rewind tests | They first run the printed command, and expect the same rows |
