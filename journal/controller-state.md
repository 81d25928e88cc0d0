# What the controller stores, and what it believes

## Learned state and history

Policy state and history must survive a failover. These options were compared by estimate; only the
last was built.

| Option | Cost at 4,000 jobs |
| --- | --- |
| etcd, a few KB per job every 10 s | 400 writes/s, a quarter of etcd's measured rate, and over 1 MB/s of revisions |
| One snapshot object for the fleet | Hundreds of MB per write once the histories are full |
| One object per job in the checkpoint store | 10 PUT/s in rotation, plus at most 100/s for changed histories; one GET per job at failover |

An object's name includes the leader key's revision, so a deposed leader's late write sorts before
its successor's. The price is that learned state can be 400 s old at 4,000 jobs. It can be
recomputed, so a corrupt object is logged and skipped.

## A rescale's end arrives twice

The cleared job record comes from the metadata watch, and the new placement from the coordinator's
summary, in either order. A request counts as in flight until both have arrived. Otherwise the new
nodes would look empty for a moment, and be released.

The first version passed the new generation to the control loop as soon as the summary had it. When
the request then ended, the loop saw no change of generation, counted a failure, and backed off for
1, 3, 7 and up to 60 s. The first `day` run (restart mode) scaled up late, and was within the
freshness target for 89.2% of the time. The view now keeps the old generation until the request ends.

## Dead nodes that are still registered

The first version trusted the agents' 5 s leases. After all nodes of a job were killed, it placed the
job on the dead nodes until their leases expired. Now a node that a coordinator reports as lost, or
leaves in a recovery, is not offered for 8 s. In `python -m benchmarks.unusual_scenarios bench --cases
all-nodes-killed`, the output gap fell from 10 s (a 32-core machine) to 1.9 s (a shared 8-core
machine), measured once each.

## Flink jobs

`streamscale flink` could have served its own copy of the API behind a shared interface. It pushes a
report per job to a controller instead, and gets the job's controls in the reply. Both fleets then
appear in one dashboard, and the controller never waits for a Flink cluster.
