# What a rollback downloads, and what it forgets

Figures are measured, in one run each, unless they are marked.

## Problem

At full size, a destroyed VM stopped commits for 22.9 s, and left 2% of the rate for another 30 s. Four slow VMs received 80 to 120 MB/s throughout.
The guess was that they had taken over the lost key groups. **That guess was wrong.** Their shares were 1.0 afterwards, and they ran no new subtask.

They had lent 30 to 50% of their records, and wrote 2.6 to 4.7 GB each: all of that state, again. The VMs together received 59 GB for 11.5 GB lost.
The log had confirmed the last checkpoint after the attempt had ended, so no worker got its `Commit`. A store trusts a key group only if it wrote all segments since the last commit
that it knows, and a lender had not. A wide job nearly always has a checkpoint in flight. The tests' stores checked their content after such a rollback, but not their reads.

Even without that, a rollback ended all loans and forgot all costs. So the slowest nodes loaded their borrowers' segments, and then ran their full share.
In a tenth of the job, the last worker to load its rows was on the one slow VM, 1.2 s after 90% of the others.

## Changes

None has been measured alone on many machines.

| Change | Evidence |
| --- | --- |
| A `Deploy` names the attempt that wrote its checkpoint, and that attempt's workers commit it first | In a test, a lender loads only the segments after its loan, instead of all |
| Loans between survivors continue if they have not moved since the checkpoint. Borrowers keep their outdated copies | In a test, such a rollback reads nothing. About a quarter of the promise check's random loans continued |
| The planner keeps its costs, and skips the outage | The first checkpoint can be followed by a shift |
| Nodes that shifts measure below 0.8 get no lost key groups | Tests of the plan only |
| The replacement of a lost node has an [interim assignment](scale-up-loans.md) | Before, its subtasks carried nothing for 18 to 22 s in the tenth. Not measured since |
| A catch-up's checkpoints are spaced by their work | Before, checkpoints that were 0.6 s apart at admission committed 1.6 s apart, at the peak of the lag. Not measured since |

**The slow nodes' exclusion first did harm.** On 45 VMs a recovery read 34 GB for 11 GB, and its first full epoch took 16 s. Levelling limited such a node's worker to its own load, but compared that with
the node's load too. Light workers of three nodes fell to the minimum share. A replay of the plan moved the same 23 GB, and none once the limit was a cap on the share.

**A loss during a scale-up was slower still.** A later tenth, on 97 VMs, was always fresh until a VM was destroyed while 22 added subtasks owned nothing. Commits stopped for 8.8 s, and it fell 15 s behind.
13,405 of 31,629 loans continued, but two added VMs received 135 to 228 MB/s. The balancer saw an empty subtask as the one that lacked most: in a replay of such a plan, one got 240 of 256 lost key groups.
Empty subtasks now get none, which has not been measured on VMs. Their loans still end, so their lenders load the borrowers' segments.

| Not built | Reason |
| --- | --- |
| Continue loans that moved after the checkpoint, or through an uncommitted switch | Both stores would need an undo log for their loans. A later loan is undone without a read, and only a later return loads segments |
| Log the loans, so that they survive a takeover | It changes the stored format, for a rarer event |
| Run the first epochs only on single reads | A lost VM's records need about 80,000 cold values a second (calculated). The store would serve the whole download sooner |
| Workers outside the group download blocks, and serve single values from them | It pays only if a group sits on few nodes. Groups stay spread over all |

**So a recovery's time is not independent of the lost bytes.** It is those bytes over the survivors' links, or over the store's. For 12 GB that is 0.7 s on 174 links of 100 MB/s, and 2.8 s on 43 (calculated).
In the tenth, two of 12 store hosts sent 315 and 390 MB of the 2.5 GB, which is most of its 3.3 s from the `Deploy` to the first commit.

## One lost machine, on processes

`benchmarks.lost_node` has per-record functions that change their state, at the default utilization, on 24 nodes of 2 slots. The limits are 8 s behind, and 10 s over the target. All output was right.

| Version and host | Largest lag | Seconds over the target |
| --- | --- | --- |
| Without continued loans, beside another run | 4.9; 5.7; **8.8** | 0; 1.0; **25** or more |
| With them, alternating with those | 5.6; 5.6; **9.8** | 1.0; **15**; **29** or more |
| Later, alone on 16 cores | 5.1; 5.4 | 0.1; 0.5 |

In the two worst runs the host withheld 70 and 105 CPU seconds. Equal nodes have few loans, so the first two rows differ only by chance.
Every first commit came 1.8 to 2.9 s after the previous one. The runs that missed did not catch up: their survivors had no spare capacity until a new node started.

With `--noisy` the job was 7 to 15 s behind before the loss in all six runs, since most of its groups have too few subtasks to shift load. **So the gain of continued loans is unmeasured.**

### Replaying only the lost workers

It is still not built. Every stage sends to all workers of the next, so the job would stall for the detection and the restore all the same. It would save the deployment, 0.15 to 0.4 s,
and the epochs in flight, about 1 s: at most 1.4 s of lag (calculated). That would have brought the tenth from 8.05 to about 6.7 s, and from 36 to about 20 s over the target, which still misses.
It adds no capacity, which is what the runs above lacked.

## Several machines, and planned events

All output was right. Machines take 60 s to start. The spot waves take 17% of the nodes each, and the restart covers etcd and all roles.

| Case | Utilization | Largest lag | Seconds over the target, in the worst job |
| --- | --- | --- | --- |
| 1 of 20 nodes silent, per record, 2.3 GB (`benchmarks/lost_twentieth.toml`) | Default | 6.0 | 1.9, all before a replacement could arrive |
| Two waves with 30 s of notice: one per-record job on 15 nodes; 36 jobs on 9 | Default | 2.1; 1.8 | 0; 0 |
| Three waves, one of them with less notice than the agents' drain timeout: one job; 36 jobs; one per-record job | 0.9; 0.9; default | 5.1; 1.8; 2.7 | **0.7**; 0; 0 |
| A rolling restart under 36 jobs on 9 nodes | Default | 3.4 | 0 |
| The same on 7 full nodes, twice | 0.9 | 5.5; 6.3 | **0.5**; **3.5** |
| A rolling upgrade, in both orders | Default | 1.6; 1.8 | 0; 0 |

The first restart at 0.9 found a bug: after a takeover every job counted as small until it was measured, and got epochs of 3 s. A coordinator now starts from the logged loads.
The second had two handovers within 10 s. Each pauses a job for about 2 s, mostly in four sequential writes, and a job at 0.9 has not caught up before the next.
Two more runs of the waves had too few cores, and were late from their start or did not finish.
