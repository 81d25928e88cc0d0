# Stalled disks, flapping nodes and a store in a brownout

## A stalled disk

The agent reported a hung worker only once it had exited, which uninterruptible I/O prevents, so a frozen disk was found only when it thawed. Reporting before the exit would still have taken the
hang timeout of 60 s, which must allow for slow user code. The agent now overwrites one block with `O_DSYNC` each second. A busy disk delays that too, so a verdict needs both a write that has not
returned for 5 s and a worker that is silent or cannot start. A node without workers needs only the first.

## A flapping node

Avoiding every node that was lost once would turn each short pause into minutes without its capacity. A node therefore flaps only from its second loss within 10 minutes, and is avoided only where
there is an alternative: a recovery uses it if nothing else fits, and the controller if it has no healthy replacement. At a utilization of 0.9, lacking one of six nodes costs far more than
the 12 s that three rollbacks did. Losses while most nodes are silent do not count, since the coordinator is the likelier cause.

## A brownout

`python -m benchmarks.with_minio --brownout` gives writes a median of 0.2 s and a p99 of 3 s, and fails a tenth of all requests. A commit needs an upload, a log write and a read in sequence, and
entries are acknowledged in order. Hedges had a budget of 5% of the requests, while 14% of them exceed the hedging delay here.

A larger fixed budget would add load to a store that is slow because of its load. The two cases differ in one observable: behind a queue, a repeat never overtakes its original. So each repeat that wins
now earns 2.5 more, a repeat can be repeated, and the delay is shorter while they win.

16 jobs at a stated utilization of 0.9, for 55 s on 5 shared cores. Measured; all output was right.

| Hedging | Within 5 s | p99 | Requests | In a separate run, p99 of a write; p90 of a log entry |
| --- | --- | --- | --- | --- |
| A budget of 5% | 79.6% | 8.3 s | 6,695 | 2.5; 1.7 s |
| Wins earn repeats, after 3.5 medians (two runs) | 92.5 and 97.3% | 6.1 and 5.5 s | 7,585 and 7,391 | 2.1; 1.7 s |
| After 2 medians while they win (chosen) | 100% | 4.4 s | 8,175 | 1.8; 1.4 s |
| After 1.25 medians | 96.7% | 6.1 s | 8,907 | 1.8; 1.4 s |

The machine was least busy during the chosen variant's run, so the three variants do not differ clearly. The jobs are fresh most of the time, with no margin.
More needs fewer sequential requests for each commit, or a second store.
