# The metadata store clients

## Problem

A write that timed out can apply later, and a paused etcd member accepts connections without ever replying.

## Every write is conditional

There is no blind put, so a late write cannot replace a newer value. The etcd client repeats a timed-out transaction on
the next member. If it then conflicts, the same transaction reads the key: the caller's own value and lease mean
success, and anything else is reported as an unknown outcome, never as a conflict. One case remains: a late creation
can apply after the key was created and deleted again.

## etcd

`aetcd.Client` has one endpoint and no TLS, so only its generated stubs are used. gRPC keepalive cannot detect a paused
member quickly, because etcd refuses pings less than 5 s apart. Requests therefore start with a 0.6 s deadline and
rotate, and an idle watch probes its member with a read after 1.5 s without any reply from it.

At first every idle watch sent that read every 1.5 s. An agent's lease renewals now postpone it for up to 10 s. The choice
came from the CPU time of three etcd members per request, measured over 600 sequential requests on a shared 8-core machine:

| Request | To the leader | To a follower | |
| --- | --- | --- | --- |
| Linearizable read (the probe) | 1.6 ms | 2.4 ms | |
| Serializable read | 0.5 ms | 0.5 ms | Not used: a member that has stopped applying writes still answers it |
| Lease renewal on a new stream | 0.8 ms | 1.4 ms | |
| Lease renewal on an open stream | 0.4 ms | 1.3 ms | Not built: it gains little on two of three members |

Time from a fault of the leader to the next successful write, measured with
`python -m benchmarks.infrastructure metadata` (etcd 3.4, three members, an 8-core machine shared with other work):

| Fault | Four runs |
| --- | --- |
| Kill | 1.5, 1.0, 1.2, 1.2 s |
| Pause | 1.1, 1.9, 1.0, 1.5 s |
| Partition | 2.2, 1.5, 1.8, 2.2 s |

## SQLite

A process that is stopped inside a write transaction blocks all other writers until it resumes. With lease renewals as
transactions, every process would hold that lock several times per lease period. A renewal therefore touches a file, and
a failing compare-and-swap takes no lock. The window remains for real writes. It delays takeovers and rescales, but not
the commits of running coordinators, which never write metadata per checkpoint.

## A password and an outage

With a password, 0 of 60 clients of a one-core etcd had recovered 48 s after a 2 s outage. `Authenticate` hashes the
password with bcrypt, and does not stop when the client gives up. The client sent it inside each attempt's 0.6 s deadline,
once for each concurrent request, and discarded its token after any error. Sixty hashes at once take several seconds, so every
one timed out and was sent again.

Now a client has one `Authenticate` per member in flight, without a deadline, and discards a token only when etcd rejects
it. All 60 had a reply within 8 s, and etcd had used 4.8 s of CPU by then (measured, one run, a busy 8-core machine). The two
changes were not measured apart. Back-off with jitter was not built: it lowers the rate, but a hash that takes longer than
the deadline is still wasted.

## SQLite's WAL reset

Before 3.51.3, a write that resets the WAL during another connection's checkpoint can corrupt the database. Python links
the system's SQLite, here 3.40.1. The corruption was not reproduced.

| Option | Outcome |
| --- | --- |
| A rollback journal | Rejected: a paused reader would block all writers, and every role reads 20 times a second |
| A wheel with its own SQLite | Rejected: a compiled dependency for one race |
| A file lock from BEGIN until COMMIT returns | Chosen. The automatic checkpoint runs inside COMMIT, so no write overlaps it |

## A full disk

`up`, the controller and the coordinator all exited. The stores were not the cause, since both already report a failed write as
an outage: the log line about that outage raised `OSError`. Log writes now drop their line, and `up` retries a restart that fails.
With the cluster directory full for 32 s, `up` kept running and all 4,500 records were right (measured, one run).
