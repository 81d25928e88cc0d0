# Rolling upgrades

## Problem

A coordinator refused any peer of another protocol version, and a new release wrote its formats at once. So an upgrade stopped every job, and could not be undone without a backup.

## Options

| Option | Decision |
| --- | --- |
| Negotiate a version for each connection | Rejected. An agent relays commands and merges events, workers talk to each other, and stored objects have no connection. Each pair would need a translation |
| One cluster version in the metadata store, which only rises (chosen) | Receivers accept both forms, and senders ask one function. Any order of restarts is then valid |
| The operator raises it | It would be forgotten, and the next upgrade would need a stop. The leader raises it, and `--hold-cluster-version` is the exception |
| Send it to workers in a message | Rejected for two bytes of shared memory, which the garbage collector's process reads too. No message can be late or lost |

Registrations are leases, so an old role can be missing when the leader looks. It waits for 60 s without one. A role that is missing for longer exits when it sees the version,
coordinators refuse its connections, and its readers refuse the new formats, so the race costs a recovery and no data. If a restore lowers the stored version, running roles write theirs back.

All entries of a term have one format, which tells a damaged version byte from a later release. So the log changes its format by a handover of each shard to its own coordinator.

## Result

`benchmarks.rolling_upgrade`, measured once in each order on 2 cores: eight restarts and the change of formats took 42 to 46 s, with a confirmation delay of 10 s. The worst job was at most 1.4 s behind with
controllers first, and 1.9 s with agents first. All 264,000 events were right. The jobs are small, and the pool had room for every drain.

One promise check with 12 restarts into the second build and 3 zone faults found no wrong record among 232,000. **It did not pass:** it had 2 cores instead of 8, was late before its first fault,
and failed on liveness and timing.

## Left open

- The policy's saved state, the encodings of state values, and sinks' cursors have no entry in `versions.py` yet. A change of one must add it.
- The test's second build is derived from the first. It tests the mechanism, not that a real later release has followed the rules.
