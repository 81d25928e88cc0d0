# The critical path of a wide job on uneven machines

Figures are measured, in one run each, unless they are marked. The VMs' hosts differ from run to run as much as the changes do, so each run gives their speed.

## The problem

[Shifts](shifts.md) gained far less than their model predicted. The guess was that borrowers wait for values, and that warm copies were needed. **That guess was wrong.**
Tables of means cannot show what limits a pipeline, so `benchmarks.full_size` now traces every epoch of every worker and follows the chain of waits backwards.

| Share of the critical path, under a backlog | A tenth on 95 VMs | `noisy-peak` on 45 nodes |
| --- | --- | --- |
| Tasks, nearly all queued at one overloaded worker | 88% | 95% |
| Lent values | 4.6% | 1.4% |
| Transfers | 3.2% | 0.4% |
| Between tasks, in transit, commands | 4.0% | 3.5% |

One worker stayed the bottleneck for up to 14 s, with tasks 1.3 to 1.7 times the median. The planner saw it, but could lend only 32 MB of cold *state* to a borrower in each shift.
That limit was meant to bound reads, which follow the *rate*: for workers with 2 GB it was 1.6% of their load. A lender's threads need only about 4 ms per MB.

Also wrong: "66,000 events/s on one machine" was the test machine's limit. The same code held 75,000 within 5 s on 32 idle cores.

## What each change gains

Simulated figures are from a throwaway model with continuous shares, which replays the speeds of single tasks from two runs on VMs, at a utilization of 0.74 or 0.75.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| No limit on cold state | With the next row, and a deeper window: 145,000 to 151,000 events/s, and 2 s behind instead of 12 s, at the same steal time | Yes |
| A worker's cost includes half its excess standard deviation | Simulated p99 6.3 to 4.8 s on the VMs' speeds; 3.8 to 3.7 s on `node-speeds.csv` | Yes |
| A checkpoint every 0.45 s during a series of shifts, instead of one for an overload | Simulated p99 5.8 to 4.8 s against none. An early checkpoint comes too late for a deep stage | Yes |
| Deferred shifts: each group's is decided three epochs before it arrives | Simulated p99 5.5 to 4.4 s and 4.9 to 4.5 s. **None** in `benchmarks.shift_model`, whose queues are short, and none on one machine | Yes |
| A borrower processes its own records while values arrive | Waits for values fell from 5 to 8% of the workers' time to under 1%. No gain in throughput on one machine | Yes |
| Averages over 1.5 and 5 s, instead of 1 and 4 s, with a wider margin | Simulated: a third fewer moves, and 0.2 to 0.5 s more at p99 | Yes |
| A window of 30 or 50 epochs instead of 20 | Simulated: none once shifts are deferred. On VMs the extra epochs queued at the sources | No |
| Pooling a node's recent changes; relief by queue length; more partners; smaller epochs | Simulated: 0.3 s or less | No |
| The lender forwards its queued records, so that a shift needs no lead | Simulated p99 3.9 to 3.3 s | Not built |
| A borrower that need not wait until the lender reaches the shift's epoch | Simulated: 0.83 of the capacity instead of 0.78, with a window of 50 | Not built |
| Warm copies | Simulated: 0.80 of the capacity instead of 0.77 | Not built |

A first version of the model counted admitted records, so a deep window seemed to gain 7%. It was the window's own content.

**Under a backlog, no rule got past about 0.8 of the tightest group's capacity on noisy hosts** (0.78 on VMs, 0.81 on one machine), against 0.97 on quiet ones.
Some node is always newly slow, the path follows it for the 1 to 2 s until a shift, and each transfer takes the borrowers' lead away.
So groups must be sized by their measured cost: in one run, three groups at 0.81 decided everything while the others were at 0.68.

## A tenth on VMs

The input is 150,000 events/s. "Slow" is the share of samples in which a worker had under 0.7 of its core. Only the third run's output was checked; it was right.

| Run | Hosts: mean speed; slow | Machines | Result |
| --- | --- | --- | --- |
| 1. Before these changes, rescales refused | 0.90; 7% | 95 | 145,000 events/s; 12 s behind after 130 s |
| 2. The first two changes, rescales refused | 0.89; 7% | 95 | 151,000; 2 to 8 s behind, and caught up at 85 s |
| 3. All changes, default policy | 0.92; 2% | 80 to 83 | **p99 2.9 s until a scale-up at 49 s**, which put it 11 s behind. Fresh again from 105 s, until a VM was destroyed |
| 4. With the reworked scale-up and policy | 0.85; 14% | 88 to 97 | 147,000 at most; 24 s behind at 110 s, when the input rose by a tenth |

Seconds until 50%, 90% and all of the machines had finished, along the slowest path:

| Phase | Run 3, from 10 to 50 s | Run 4, from 105 to 150 s |
| --- | --- | --- |
| Read and parse | 0.11 / 0.12 / 0.14 | 0.13 / 0.16 / 0.21 |
| `deduplicate` | 0.23 / 0.25 / 0.26 | 0.34 / 0.42 / 0.52 |
| `sessions` | 0.35 / 0.37 / 0.48 | 0.66 / 0.78 / 1.04 |
| `enrich` | 0.58 / 0.61 / 0.67 | 1.16 / 1.19 / 1.30 |
| A branch's first keyed stage | 0.77 / 0.84 / 0.90 | 1.46 / 1.60 / 1.70 |
| Its second | 1.00 / 1.02 / 1.04 | 1.86 / 2.03 / 2.13 |
| Its third | 1.13 / 1.14 / 1.15 | 2.30 / 2.45 / 2.51 |
| Its fourth | 1.24 / 1.25 / 1.25 | 2.66 / 2.69 / 2.72 |
| Uploaded, all branches | 1.12 / 1.30 / 1.34 | 2.30 / 3.07 / 3.33 |
| **Committed**; the sum of the median tasks | **1.45**; 0.63 | **3.52**; 0.89 |
| Sum of the long tails | 0.30 | 0.83 |
| Workers' time in functions; in the engine; waiting | 72%; 6%; 22% | 64%; 7%; 30% |
| Events/s; the limit of fully busy workers | 148,000; 191,000 | 147,000; 208,000 |

In run 4, the last workers were VMs that had just become slow, VMs at 0.2 to 0.4 that kept only a fifth of their share, and borrowers whose own speed fell back to the mean.
It lost 11 s in its first 20 s, before any loan existed, and ran at 115,000 to 130,000 during a scale-up that took three moves.

In run 3, the destroyed VM stopped commits for 4.6 s. The job was at most 8.05 s behind, but over its target for 36 s, since it caught up on 82 machines.
Its scale-up cost so much because the new VMs received 128 MB/s of prefetched state on the links that their lent values needed.

## What would raise the capacity

Simulated on the speeds of run 4, as a share of the mean capacity. The model gives 0.67 for today's rules, and the run 0.70. A search over 17 constants found only 0.69.

| Change | Share |
| --- | --- |
| Epochs of 0.2 s under a backlog | 0.68 |
| Without the 3, 6 or 12 slowest VMs, counting the lost capacity | 0.67, 0.68, 0.65 |
| A fixed cost of 2 ms per task instead of 6. A profile of the workers had no item over a sixth | 0.70 |
| Warm copies | 0.71 |
| The lender forwards its queued records | 0.71 |
| Borrowers do not wait for the lender, with a window of 40 | 0.71 |
| **The last two together** | **0.78** |
| Also with warm copies, and a shift after any epoch | 0.83 |

So the next design is a loan that runs as **a subtask of its own in the borrower's process**, with its own epoch and queue. It starts at the lender's position, from records that the lender forwards.
The queue then stays at the slow worker, where a small share drains it. Today every transfer passes it on to four borrowers, which have no room to drain it.

## The full width

3,313 waiting workers on 166 VMs of 6 cores, with a hundredth of the state, reached about 55% of the input. The control host's trace was lost, so these are the workers' figures.
The coordinator took 0.70 cores, of which shifts took 0.12.

The median worker was 42% busy. But 8 to 18 VMs lost over 2 of their 6 cores at any time, mostly for 30 s or more. On those, **a task took 80 to 130 ms whatever its share**, with pauses of
300 to 700 ms. An epoch costs about 20 ms of CPU for each worker, the tunnel included, and every stage has workers on every node. So each stage took 0.4 to 0.8 s,
and a window of 20 epochs allowed 3.9 a second, each sized for 0.11 s.

| Simulated with those pauses replayed, at 0.68 | Share of the input | Freshness: median; p99 |
| --- | --- | --- |
| Epochs of 0.1 s | 0.84 | Growing |
| **0.2 s** | All | 5.7; 6.9 s |
| 0.25 s; 0.33 s | All | 5.9; 7.5 s. 6.2; 7.8 s |
| 0.25 s without shifts | All | 8.2; 9.8 s |
| 0.1 s, with pauses half as long | All | 3.0; 4.5 s |

Epochs now last 0.06 s for each worker that shares a core. A rule that follows the measured pauses would keep them short on quiet hosts, but the small epochs that reveal a fixed cost are too rare for that.

## The full size

3,494 waiting workers and 2.02 TB on 175 VMs of 6 cores, with the default policy and a stated utilization of 0.665. The hosts took 0.31 cores on average, and up to 3.1.
**It did not keep up: 1.11 M of 1.5 M events/s from 10 to 45 s**, against 785,000 at 90de64f5 on 155 VMs. The limit of fully busy workers is 2.10 M.
The output of all 300,029,134 events was right.

| Phase: 50% / 90% / last machine, in seconds | From 10 to 45 s, during a prefetch | From 55 to 90 s, around a switch and a second rescale |
| --- | --- | --- |
| Read and parse | 0.20 / 0.23 / 0.35 | 0.20 / 0.22 / 0.55 |
| `deduplicate` | 0.60 / 0.65 / 1.15 | 0.83 / 0.93 / 2.03 |
| `sessions` | 1.38 / 1.47 / 2.03 | 2.30 / 2.48 / 4.48 |
| `enrich` | 2.30 / 2.34 / 2.44 | 4.73 / 4.76 / 4.89 |
| `branch0_state0` | 2.69 / 2.77 / 3.22 | 5.15 / 5.25 / 6.68 |
| `branch0_state1` | 3.50 / 3.54 / 3.93 | 6.97 / 7.00 / 8.24 |
| `branch0_state2` | 4.19 / 4.25 / 4.68 | 8.51 / 8.54 / 9.10 |
| `branch0_state3` | 4.94 / 4.99 / 5.29 | 9.38 / 9.40 / 9.63 |
| Uploaded, all branches | 5.44 / 5.55 / 5.97 | 9.64 / 9.69 / 10.15 |
| **Committed**; the sum of the median tasks | **6.34**; 1.52 | **10.50**; 1.77 |
| Sum of the long tails | 2.94 | 7.11 |
| Workers' time in functions; in the engine; waiting | 48%; 4%; 47% | 31%; 3%; 66% |
| Events/s | 1,109,000 | 754,000 |
| Cores of the coordinator | 0.76 | 0.70 |

In the first period the critical path was 56% tasks, 16% transfers, 13% lent values and 9% admission. One VM was last in 22% of the stages.

What stands in the way, worst first:

1. **A recovery put the lost state on the slowest machines.** The destroyed VM stopped commits for 22.9 s, and the job then ran at 2% for another 30 s. Four VMs each received
   80 to 120 MB/s while their hosts took 1.6 to 3.1 of their cores. Presumably they had the free slots because the rescale had just moved work off them. A restore must spread by bytes, and avoid slow nodes.
   ([That guess was wrong](rollback-loans.md): they reloaded what they had lent.)
2. **The window of 15 epochs was full from 20 s on, while the workers were half idle.** The path has few queues, and is mostly each stage's last worker, so a deeper window should raise the rate.
   That is not measured. It would not shorten the path, which is already over the target: that needs the few worst VMs out of the exchange, not only relieved.
3. **Rescales cost more than they gain here.** The policy forecast a utilization of 1.23 for the sources, in a job that waited for stragglers, and ordered four moves of 28 to 60 s. The switch of the first left 317,000 events/s for 10 s.

## Questions for many machines

1. On one machine, the chain of waits under a backlog is almost only work that queues at single overloaded workers, for 3 to 7 s each. Is that also true with real steal time and
   a tunnel, or do reads of lent values dominate there? And how does speed vary within a second? A tenth of the largest job answers both, with every epoch traced.
2. The limit on cold state kept the planner from relieving workers with large values. Without it, what do the reads cost a slow lender, and does the tenth keep up? A model's answer
   depends on that cost more than on any rule of the planner.
3. With deferred shifts, and with the default policy sizing each group by its measured cost: does the tenth stay within 5 s on at most 97 machines, and what do its rescales cost?
4. Can one coordinator drive the full width, 3,500 workers on 176 machines, with shifts? A hundredth of the state answers that without the 79 store machines.
5. Does a scale-up whose added subtasks borrow and keep their key groups leave the tenth fresh? And beside it, on machines of their own: do 4,000 jobs stay fresh with reserved cores and measured memory?
6. With epochs of 0.2 s, does the full size keep up with 2 TB and the default policy, and how long does a destroyed machine stop it?
7. At the full size, is the rate limited by the window or by the shifts themselves, whose transfers and reads were 29% of the path? Four tenths of it, with the same load and state
   for each machine, alternate both settings, first at the input rate and then under a backlog.
8. With [warm copies](warm-copies.md), do shifts raise the rate instead of lowering it, and what do their downloads cost the store? A quarter of the full size, with the default policy and a destroyed machine.
9. With real CPU cost, a lender's and a borrower's downloads compete with their tasks. Does the tenth stay within 5 s with warm copies, and can its 13 store hosts serve them?
10. Now that the policy leaves a full cluster alone, and a node has one download at a time, does a quarter of the full size stay within 5 s? What remains of its path, and of a destroyed machine's cost?
11. Once a late source no longer lengthens the epochs, do the tails of 176 machines and one coordinator leave the full width within 5 s? A quarter of the state answers that with a third of the store machines.
12. An eviction has never run on VMs. With real CPU cost, does the tenth leave a machine that is stopped for 60% of the time, and how late does that make it? What does a destroyed machine cost it now?
13. Does an eviction complete on real processes, and how soon? One VM of 32 cores runs `noisy-peak` with two lasting stragglers.
14. On the final source: does the full size, with 2 TB, stay within 5 s, and what does a destroyed machine cost it?
15. Does a tenth save 40% through a day of 30 minutes with default settings, and stay fresh? And beside it, on machines of their own, the 4,000 jobs?
