# Teams

## Problem

A trial with 200 jobs found that a second team could not join a cluster. One token controlled everything, a file with the same job name replaced another team's job,
200 `submit` calls took 112 s, omitted options persisted, all jobs shared one Python environment, and no job had priority.

## Ownership

A job's team is the part of its name before the first dot. A field in the job record was the alternative. The name needs no migration, no lookup before a
request is authorized, and two teams cannot collide. The price is that a job cannot move to another team with its state.

## Applying a fleet file

| Question | Options | Chosen |
| --- | --- | --- |
| How is an unchanged job recognized? | Run every file and compare programs; compare a digest of the files that are found without running it | The digest. Running and submitting 1,000 small jobs takes 25 s, and comparing them 1.5 s (measured, two cores). A job that reads a file while it loads never matches, so it is run and then compared |
| Is the working directory part of a job? | It is in the program, so every CI checkout would restart every job | It is left out of the digest |
| How are a job's keys parsed? | A schema of their own; the parser of `submit` | The parser, so a new option is a new key |
| What does `drop_state` mean in a file that stays? | Always, which drops the state again with each later change; only at a stated version, which a recreated job reaches again; once, when the path is added | Once. The controller compares the lists, since a client may not see a job that is recovered from the log |

Each file runs in a forked process, so that one team's modules and variables do not reach the next file.

## Quotas and priorities

The policy already obeyed a job's own quota, with its bounds and state fit. So quotas and priorities only compute another such limit, a grant, and there is no
preemption protocol. Proportional shares would take constant time, but one runaway job would then make all of its team's jobs late, so the largest are cut to one level.

Simulated, with the real policy; seconds over the freshness target of the preferred job:

| Case | Equal priorities | With priorities |
| --- | --- | --- |
| Its traffic rises eightfold in a full cluster | 444 | 0 |
| The same beside a backfill, with nodes that start in 120 s | 244 | 11 |
| Half of the nodes are lost, and start in 180 s | 220 | 0 |

What failed on the way:

- With a grant from `--max-nodes` alone, lower priorities keep their slots while nodes start. They now get only what the ready nodes leave while a higher job is short.
- "Short" first meant a move that waits for nodes. After the loss, the preferred job shared overloaded nodes without any move of its own, and was late for 102 s. An overloaded node now counts.
- A grant just above the minimum bought a subtask in a shared slot, which then used a whole one. A subtask now needs a quarter of a slot, and a grant by priority is whole slots.
- A new job's held reservation kept a team 0.7 slots over a quota of 10 for 71 s. It is now released when the team is at its quota: 2 s.

With 10,000 jobs, 50 teams, three priorities and 850 nodes, grants cost 19 µs for each evaluation and 4 ms for each cycle, and 11 µs and 0.03 ms without teams (measured).
The 1,009 jobs that waited for a quota cost nothing, since only each queue's smallest need is compared.

### Preemption

The first version stopped no job. A trial with 1,000 one-subtask jobs on one node of 2 GiB showed that priorities then decide little in the user's fleet, which is mostly such jobs:

| Step | Jobs of high priority that ran | Jobs of normal priority that ran |
| --- | --- | --- |
| The first `apply`, with the high ones last in the file | 2 of 10, and all once the others had been measured | 53 |
| 20 waiting jobs are raised to `high` | 10 of 30, indefinitely | 82 |
| A cold start with half of the memory | 29 of 30, indefinitely | 18 |

`apply` now submits by priority, and the control loop preempts. The options for stopping a job:

| Option | Outcome |
| --- | --- |
| A rescale to an empty placement | A new path through the coordinator's state machine, which must also flush sinks |
| The controller cancels and resumes it | `apply`, `--prune` and `submit --wait` would take it for a user's decision, and a failover could leave it cancelled |
| A flag in the record, which the coordinator sees as a cancellation, and the next start request clears | Chosen. It survives a failover, and adds no state to the coordinator |

A start may overcommit slots, so the first rule, "stop jobs for one that cannot start", never fired in a cluster that lacked only CPU: the job started, and was late. Hence the rule for overloaded nodes.
Victims stop at different times, so lower priorities start nothing until the favoured job has; otherwise the first victim takes the room back. A job that wants more subtasks preempts nobody, since its demand has no bound.
The simulator does not apply preemptions. A seeded test of the control loop interleaves them with submissions, deletions, changes of priority, lost nodes, failovers, dropped requests and slow stops.

With it, the same trial ran 10 of 10, then 30 of 30 within 24 s, and 30 of 30 within 30 s of the cold start (measured, one run each). The 18 promoted jobs displaced 48, since an unmeasured worker reserves 64 MiB and a measured one 22;
29 of them ran again within 25 s. The first cold start took 80 s: coordinators had restarted jobs of any priority, the full node then refused a start, and a refusing node is avoided for 60 s. So stalled jobs of lower priorities are now preempted at once.
On a node of two slots with four busy jobs of low priority, a new one of high priority fell 16 s behind; the four stopped 25 s after its start, and it had caught up 35 s later (measured, one run, all output right).

## Tokens

The client creates a team's token, and the leader stores its digest. Signed tokens would let a standby verify them, but a revocation needs a stored list anyway.

`read` used the store directly, and one log and bundle hold many jobs, so no bucket policy can separate teams. A controller reads for them, in a process: scanning a log in
a thread would take the GIL from the control loop.

The handshake between processes uses a token that is derived from the cluster's, so existing credential directories keep working, and nodes can be given the derived one alone.
Confining job code would also need a user for each team, store credentials for each job and an etcd user for each role. None of that is built, and the manual says so.

## Dependencies

| Option | Outcome |
| --- | --- |
| A virtual environment and a fork server for each lock file | Each server takes memory on every node, and the watchdog assumes one |
| One fork server; the worker prepends the job's packages to its path | Silently ignores a pin of a package that the server has imported |
| The same, but such a worker replaces itself with a new interpreter | Chosen. Only those workers lose the fast start |

The lock file is one of the program's shipped files. A new field would have changed the digest of every stored program, and made an identical submission a new version.
The leader sends agents the list of lock files when it changes, instead of each agent watching another prefix.

With an index that took 9 s to answer, an upgrade took 10 s, and the job was at most 2.0 s behind (measured, one run).

## Inside a job

`state` reads the checkpoint and not a worker, so it works for a failing job and ignores shifts. The profiler is a thread that exists only during a request. Signals to
`faulthandler` would need no code in the worker, but read frames without the GIL. Counters travel as increments, because the other metrics restart in each
generation, and a controller evaluates a small job only every 18 s.
