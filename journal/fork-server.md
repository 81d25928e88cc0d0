# Workers are forked from a preloaded process

## Problem

Every job has its own processes, most jobs are tiny, and a recovery waits for new workers. The target for a tiny job is
30 MiB of private memory.

## Options

Measured once on an 8-core machine shared with other work (load average about 40), with the counting job of the tests.

| Design | Start | Memory |
| --- | --- | --- |
| A new interpreter, imports only, before any job is loaded | 710 ms (430 ms of CPU) | 27 MiB anonymous |
| A fork of a preloaded server after `gc.freeze()`, until it listens with its job loaded | 31 to 76 ms in 10 starts | 9.9 MiB private (median of 30 running jobs) |
| A fork of the agent itself | Not built | Its gRPC and upload threads make a fork unsafe |

The first worker of a node also waits for the server's imports (564 ms), which overlap the agent's registration. The
server kills its children when the agent's socket closes, which also ends a worker that holds the GIL. If the server
dies, the agent exits and the node is recovered like any lost node.

## Memory limits

Cgroups need privileges, and `RLIMIT_AS` would count mapped files. The agent therefore polls anonymous memory four times
a second. At 90% of the node's memory it kills the worker that most exceeds its reservation. `statm` counts the shared
pages once per worker, so the slower `smaps_rollup` confirms the total first. A worker that allocates faster than the
poll is left to the kernel, which `oom_score_adj` directs at workers.

## Wrong guess

We first kept a worker after an exception in user code, to keep its local state. The full-disk test, which lowers the
process's file size limit, then never recovered: whatever a failure leaves behind in a process (limits, module globals,
broken clients) fails each later attempt. A worker that reports a persistent failure is now replaced. That costs a
restore, in a job that is already backing off.
