# Process lifetimes in a local cluster

Agents must outlive a killed controller, which started them. Yet no process may outlive `up` or
`bench`, even if that owner gets SIGKILL while a fault has the process stopped. These options were
considered; only the last was built.

| Option | Why not |
| --- | --- |
| `PR_SET_PDEATHSIG` | Ties an agent to the controller, not to the owner |
| Clean-up in the owner alone | Does not run after SIGKILL |
| A thread in each role that watches the owner | Does not run under SIGSTOP |
| A cgroup or a PID namespace | Needs privileges |
| A forked watchdog per role, outside its process group | Chosen |

The owner holds the only write end of a FIFO. Each watchdog waits for its end-of-file, and then kills
its role's process group. It is forked before the large imports, so it stays small.
`tests/cli/test_up.py` pauses every role, kills `up`, and checks that no descendant remains.

A role holds a lock on its PID file from before it is spawned. So a controller, its successor and
`bench` can all signal it, and none can start it twice or mistake a stale PID for it.
