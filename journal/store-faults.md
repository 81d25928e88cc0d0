# A store that fails, throttles, or is unreachable from one node

All figures are measured, on 8 cores with a load average of 6 to 28, with MinIO behind proxies. Each is one run unless a
count is given.

## Memory during an outage

A failed request's traceback referred to the hedger's frame, which held the request and its copy of the content. Workers
defer cycle collection, so each retry leaked. The agent's slower growth ended with the same fix. Collecting cycles after a
failure was not built: it would traverse the job's state each time.

| | a741d73 | Without the cycle |
| --- | --- | --- |
| Worker, 4,000 records/s | +42 MiB/s, killed after 40 s (as reported) | 177 MiB throughout 90 s |
| Agent, 250 records/s | 63 to 108 MiB in 180 s | 45 to 47 MiB in 270 s |

## Throttling

Retries multiplied: the client's own, one loop for each bundle, and the probes that each stall started. A back-off in each
loop would still grow with the number of loops, so all writes of a process share one. Probes stop while it applies.

A proxy answered a random share of a small cluster's PUTs with SlowDown, for 30 s each. Cells are PUT/s and the longest
gap in output. Without throttling they are 2.2 and 1 s.

| Design | 20% | 50% | 100% |
| --- | --- | --- | --- |
| a741d73 | 2.6; 1.1 s | 4.5; 1.2 s | 88 |
| From 0.5 s to 2 s; one success halves the interval | | 2.8; 7.2 s | 1.8 |
| Two successes halve it | 2.7; 6.1 s | 1.9; 26 s | 1.8 |
| The same from 0.125 s, and no takeovers (chosen) | 2.9; 1.5 s | 2.7; 20 s | 1.9 |

Partial throttling still adds a quarter, since rejected writes are repeated. At 50% the price is freshness: this proxy,
unlike a rate limit, does not accept more when it gets less. One node against a store that rejects everything went from 35
PUT/s (as reported) to 0.7.

The second and third designs made coordinators take shards from each other every few seconds, since one whose log write
fails goes silent. A throttled coordinator now keeps its heartbeat, and a peer adopts a shard only if it can write.

## One node without the store

The detector multiplied its wait by 8 after every verdict, right or wrong. What makes a verdict harmful is that the jobs
never commit afterwards, so only such verdicts, and simultaneous suspects, now double it. Counting a verdict as wrong when
the node soon recovers was rejected: a short real fault looks the same.

A silent store took 10 s to detect, because a probe also gets no reply behind the node's own uploads. A timeout from the
bytes in flight would have stayed slow for large jobs. The kernel knows whether connections to the store's port move data,
and answers in about 2 ms. On a link of 32 Mbit/s with a full queue, the node was suspect at 57 of 80 heartbeats without
that evidence, and at 11 with it. With all packets dropped it was suspect after 1.0 s. This was not run on many machines.

| Longest gap in output, with checkpoints 1 s apart | Paused node | Store silent | Store refuses |
| --- | --- | --- | --- |
| a741d73 (as reported) | | 11 and 14 s | 2.2, 4.9, 23 and 141 s |
| Probes once an epoch is late; five faults each | 2.0 to 2.5 s | 2.4 to 3.4 s | 2.4 to 3.1 s |
| Probes every 0.75 s on a node with jobs (chosen); five each | 1.0 to 2.8 s | 1.6 to 2.1 s | 1.5 to 2.5 s, and once 4.6 s |

The cause of the 4.6 s, at a load average of 24, was not isolated. The probes cost as much as 0.11 PUT/s per node.

## Partial throttling: a retry budget

The chosen back-off above had a drift: at 50%, each pair of a rejection and a success lengthened the interval. Now each accepted write
earns three retries, up to ten, and only rejections beyond that budget delay writes. A reset at every success was not built: against a
rate limit it allows a whole new series of retries for each write that passes. `read --follow` also waited 2 s after any failed poll,
and now starts at 0.1 s.

| PUT/s and the longest gap | None | 20% | 50% | 50%, reads too | 80% | 100% |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds measured | 10 | 20 | 60 | 60 | 30 | 30 |
| Retry budget | 2.3; 1.0 s | 2.6; 1.1 s | 5.0; 2.2 s | 5.1; 2.0 s | 2.5; 26 s | 2.1 |

At 50%, twice the requests are the minimum that stores every checkpoint. Beyond 75% the budget runs out, and the store is protected
at the cost of freshness.

## A coordinator without the store

Output stopped for 6.1 to 8.9 s: up to 1 s until the next log write, 2 to 3 s until it failed, and 3 s of deliberate silence that
told the peers. A coordinator now probes the store as an agent does, and says in its status that it is isolated. A peer takes over
after 1.2 s of that, counted only while it is not isolated itself. Four such faults, two silent and two refusing, gave gaps of
2.4 to 3.3 s. Four outages of 3 to 8 s for all processes caused no takeover. Silence also had a flaw: it was reported once, so a
peer that could not write at that moment never took over.

## An entry that was briefly missing

One of 13 readers once exited on a missing log entry that the others read, around a pause of MinIO. 330 rounds of three concurrent
equal writes did not hide an object, so the cause is not known. A reader now confirms a missing entry or output part three times
within 0.6 s before it reports it.

A later attempt (K39) turned that confirmation off. Three readers followed 680 entries, each written three times at once, through
30 pauses of MinIO of 0.1 to 5 s. None missed an entry.
