# One transition table for a job

## Problem

A job's state was four nullable fields, the last phase in a rescale's record, and the identity of a deployment.
`Rescale` set four fields of `Attempt`, and `Attempt` called back into `Rescale` in the middle of a commit. Three sets of
changes were about to add failures and withdrawals to every phase.

## Options

| Option | Judgement |
| --- | --- |
| An enum beside the nullable fields | It names the states, but every use still needs a check for `None`, and the two can disagree |
| One class per state, with its own event methods | No single place shows which pairs exist |
| Immutable states that hold only their objects, and one table of (state, event) pairs (chosen) | 10 states, 5 events, 24 pairs. Whether a rescale can end without a rollback is a lookup in the table |

The callback went away by letting `Attempt` hold the first checkpoint of a new generation until the transition commits
it. A `Committing` state was planned and dropped: once that commit is submitted, only the log decides. The seeded
interleavings passed unchanged.

## Figures that were wrong

**An aborted rescale's pause** was recorded only at checkpoints inside the rescale, and a stalled one has none: 0.1 s was
reported for 9.5 s. The pause now includes the time up to the abort and up to the next checkpoint. A real run reported
0.12 s where the client saw 0.14 s; a simulated abort with a rollback is exact.

**Freshness** interpolated arrival times from estimated record counts. From reading the code: when an estimate fell, the earlier samples were
discarded, which spread a burst evenly over the time since: 36 s for 71 s. Clamping the samples would still have assumed
that all partitions are read in arrival order. Sources now report the last poll that they have fully read, and nothing is
interpolated. The price is an overstatement while the backlog of an outage is read. Checkpoints store the covered time,
because a new coordinator used to start from the last commit's time and so forgot any backlog.
