# Why a job on 60 machines did not drain

`wide-steady` and `wide-day` had regressed (`wide-day-runs.md`). Each row is one measured run, all on the same 60 VMs of 2 cores.
"Estimated" figures come from the coordinator's commit times. In complete runs they were within 0.1 s and 0.2% of the report.
The lost node was an agent and its workers stopped with SIGSTOP, not a destroyed machine.

## `wide-steady`

| Code | Faults at | Over 5 s | Maximum | Most nodes | Output |
| --- | --- | --- | --- | --- | --- |
| b35c4f5, stopped at 294 s | 77, 259 s | 131 s, estimated | 11.9 s | 57 | Not verified |
| 0846b28 | About 63, 248 s | 0 s | 4.6 s | 51 | Verified |
| 1761449 | About 66 s; no node was lost | 10.7 s | 6.6 s | **61** (limit 55) | Verified |

In the last run the controller withdrew its move off the slow node after 2 s, and planned it again. It then requested ten nodes and released
them within 14 s. A scale-up had taken the spare node at 45 s.

The mean busy fraction was 0.75, but groups ranged from 0.59 to 0.83, and the busiest worker had 0.88. The job therefore drained at 8 to 14%
of its arrival rate, and still does. Each rescale lost about 0.3 to 0.6 s of throughput, so one every 6 s cancelled the drain.

| Cause | Change |
| --- | --- |
| Under backlog, waits for a core read as up to 13 slower nodes. Three healthy ones were given up | The new speed estimator |
| A predicted relief of 1% paid for a migration | It must exceed the noise margin, 3% at a utilization of 0.75 |
| The spare node followed a running mean that began at 0, so none was ready at the fault | It follows the slots in use too |
| Starting nodes were released during each migration | They are kept while a job that waited for them rescales |

Epoch admission, transfer pacing and the policy's drain changed between the runs too. No change was measured alone.

## `wide-day`

**No run passes.**

| Code | Fresh | p99 | Node seconds | Longest rescale |
| --- | --- | --- | --- | --- |
| Limit | 99.9% | 2.2 s | 9,800 | 5 s |
| b35c4f5 | 100% | 3.44 s | 10,554 | 4.8 s |
| d309fc7, estimated; output not verified | 100% | 2.7 s | 10,284 | 5.2 s |
| 194fcc8 with `experiments/wide_day_rescales.patch` | 99.96% | 4.11 s | 10,423 | 11.8 s |

Freshness peaks at 1.7 s between rescales. The day has over 20, and most add 0.4 to 1.5 s. By the first run's timeline, scale-ups that
overshoot cost roughly 450 to 650 node seconds, and late scale-downs 400.

The patch has three changes, which were not kept because their one run was worse. The base changed too, so it does not isolate them.

| Change | Evidence |
| --- | --- |
| Levelling tries every ranked move while a shared worker is overloaded beside an idle one | In 337 replayed searches, those that ended above 1.03 with two idle workers fell from 40% to 0, for 1.8 times the CPU time. That defect had put 88 workers on 51 nodes. Try this one first |
| Up to four checkpoints per interval while a rescale delays the output | Most rescales then peaked at 1.7 to 2.3 s |
| A scale-up joins a migration that is due | Migrations fell from 7 to 1, but rescales rose from 17 to 32. Back-to-back ones on the evening's rise reached 5.1 s |

With the patch, `test_brief_slowdown_requests_no_node` fails. Two findings of that run were not traced: 2.6 s after the start the policy forecast
a utilization of 1.22 and took all 60 nodes, and one scale-down prefetched for 10.6 s.

Not tried: placing busy and light workers together (nodes used 1.35 to 1.78 of their 2 cores), and a limit on the state that packing moves
into one running worker (up to 280 MB exchanged).
