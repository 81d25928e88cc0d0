# The Flink backend: a clock for metrics, forward edges and requests in flight

Read against apache/flink at `0d3308488ba` and run against 2.4.0.

## Metrics have no timestamp

With default settings the REST API refreshes metrics every 10 s and serves the previous values in between. Dividing a
counter difference by the time between two polls therefore gives 0 in most polls and a multiple of the rate in the rest.

| Option | Result |
| --- | --- |
| The `...PerSecond` gauges | Not built: they are wrong for over 60 s after a restart. |
| Time each change of a counter locally | Not built: off by up to one poll interval, and an idle job never changes. |
| Busy + idle + backpressured time | Chosen. |

`TaskIOMetricGroup` computes busy time as uptime minus the other two, so their sum is the subtask's uptime at the
fetch. It gives the interval, the sample's age and, as sum over mean, the number of subtasks covered. An uptime above
the vertex's own marks a sample of the previous execution. Polled every second with Flink's default caches, 2,800
events/s were measured as 2,801, 2,798 and 2,799.

The source also shows that the busy counter can fall. `TimerGauge` adds an unfinished idle or backpressured period only
every 5 s, and until then it counts as busy. A running maximum, the first plan, would read a vertex above a slow sink
as costly once and then as free, which invites a scale-down. Under backpressure the converter instead uses the lowest
mean cost per record since the subtasks started.

## A slot shortage can break a forward edge

`SlotSharingSlotAllocator` gives each vertex the smaller of its upper bound and its sharing group's slots. Equal upper
bounds thus suffice inside one sharing group, but not across two. All forward groups get equal lower and upper bounds
anyway, so that order does not depend on the allocator. That has a price: with one of two TaskManagers killed, such a
job stayed down for 48 s, until a replacement had registered, and resumed at 4 and 4. Other vertices keep a low bound.

## The rescale in flight is read from Flink

Upper bounds that differ from the running parallelism mean that a rescale is in flight. This one rule covers a lost
response, a restarted autoscaler and a second one, which a local record would not.

## Wrong guesses

The four tests on a real cluster passed at once, but they shorten Flink's caches. One run with the default settings
and a killed TaskManager found three faults, each now a test:

- The restart cost was counted from the restored checkpoint, so the 48 s outage became the expected cost of a rescale.
  Only a requested rescale is now counted that way.
- Job details and checkpoint statistics are cached separately, so a rescale was recorded before its pause was known.
- For 10 s after the outage, the policy had a complete sample but no interval, and did not know of a backlog of
  198,719 records. Scale-downs now wait for the first interval.

## Runs of the compressed day

Seed 4 is in `first-round-results.md`. These ran with an earlier tuning, and before the three fixes above:

| Run | Policy | Slot seconds | Saving | Rescales | Median restart | Lag p99 | Lag maximum | Lag within 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 1 | `default` | 12,595 | 43.6% | 16 | 0.5 s | 2.2 s | 3.6 s | 100% |
| Seed 1 | `flink-rules` | 15,491 | 30.6% | 4 | 1.8 s | 2.5 s | 4.4 s | 100% |
| Seed 3, overloaded | `default` | 13,758 | 38.4% | 18 | 0.4 s | 45 s | 52 s | 87.7% |
| Seed 3, overloaded | `flink-rules` | 18,860 | 15.5% | 5 | 3.8 s | 15 s | 21 s | 95.9% |

During seed 3, other work raised the machine's load average to about 90, and one restart took 37 s.
 Seed 2 ran beside seed 3 on the overloaded
machine and gave no result: Flink answered the benchmark's own sampler with a `CancellationException`, which the sampler
now retries. The autoscaler got HTTP 500 too and carried on.

## A second scale-up during catch-up

The catch-up test failed once on two busy cores. Its reports showed one stall of the TaskManager, which Flink counts as
busy time, across two samples. The policy took the two for a confirmed step: the true rate fell from 1,935 to 909
records/s, and a constant 2,500 events/s read as 1,789 and then 3,058. A cost rise now needs three samples, and opposite
steps in the arrival rate are merged. Six more runs of the old code passed, so only a unit test replays the stall.
