# Zones

## Problem

A zone takes its nodes, a coordinator, the leading controller and an etcd member at once. Recovery already worked, but four choices that follow could each pick the failed zone:

| Choice | Cost of picking the failed zone |
| --- | --- |
| A pool's idle agent, whose registration lasts another 5 s | The request waited for the start-up timeout, 60 s or more. It now ends with the registration |
| A new machine or pod. Kubernetes schedules onto a dead machine until it misses its heartbeats | The same timeout: 7 minutes for machines that start in 2 |
| An idle node for a recovery. Beyond 100 nodes it is polled every 4 s, and looks responsive | A second failed attempt |
| The adopter of a failed coordinator's shard | The shard waits for its lease, which needs etcd's new leader |

These costs are read from the timeouts, not measured.

## Options

| Option | Decision |
| --- | --- |
| Spread each job's subtasks over zones | Not built. One lost subtask rolls the job back like many, and groups are already spread over the job's nodes |
| Keep each job in one zone | Not built. Fewer jobs would fail, and traffic would stay in a zone, but such a job would have no survivors, and the largest job is most of the cluster |
| Balance the nodes, and avoid a failed zone in the four choices (chosen) | At first the scheduler stayed unaware of zones; see below |
| Read machines' labels through the Kubernetes API | Rejected: it needs a cluster-wide permission |
| The downward API (chosen) | It exposes only a pod's own labels. Kubernetes copies the zone there from 1.35 (`PodTopologyLabelsAdmission`), and an absent label is an empty string. With `--node-zones` the controller sets the label itself, on any version |
| A preferred affinity against a failed zone | Rejected: it ties with the affinity that packs agents. A required one is lifted after a failed start |

A zone counts as failed once half of its nodes are lost. The allocation stores the zone, because the controller that knew the agents may have failed with them.

## A job's share of a zone

Balanced requests did not keep a job balanced: scale-downs and releases chose nodes by state and load. The lost capacity decides the backlog, although the rollback is the same.
One ordering now serves the four choices of nodes: each node is ranked by how many come before it in its zone. With a single zone, every order is unchanged.

The largest part of a job's nodes in one zone, simulated with three zones and balanced requests, before the rule for consolidation below:

| Scenario | Before: mean; worst | Now | Whole nodes allow, on average |
| --- | --- | --- | --- |
| `two-peaks` | 0.43; 0.67 | 0.39; 0.50 | 0.39 |
| `deep-day` | 0.45; 0.67 | 0.41; 0.50 | 0.41 |
| `wide-day` | 0.38; 0.55 | 0.35; 0.39 | 0.35 |
| `contention`: several jobs share nodes | 0.41; 0.75 | 0.44; 0.75 | 0.37 |

The order alone failed for small jobs. A node whose jobs have just moved is not worth emptying, so the others were released, and nine nodes in three zones became three in one.
Now a smaller zone's node waits until the surplus has lasted. Moves only for zones were not built: each costs a rescale, and a day's scale-downs do the same for nothing.
