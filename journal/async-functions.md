# Functions that wait for a service

## Problem

A blocking call holds a slot: at `b37c352`, 80 HTTP calls/s held 10 slots while using 0.93 cores. By Little's law,
2,000 calls/s of 50 ms need 100 calls in progress, which would be 100 slots.

## Options

Only the chosen one was built.

| Option | Decision |
| --- | --- |
| Run each batch's calls to completion on the compute thread | Rejected. Every epoch would wait for its slowest call, as would the other operators of that worker, and busy time would not fall with parallelism |
| Use the worker's I/O thread | Rejected. One blocking call would stop the exchange and the reports |
| An event loop on a third thread; one task starts an epoch's calls, and a later one sends their results | Chosen. Calls of consecutive epochs overlap, and results are stored by index, so order needs no buffer of its own |

Busy time is the larger of CPU time and summed call time divided by the concurrency. The policy then needs no new rule:
it sizes by whichever is full, and a service that slows down looks like any other external limit. Only CPU time is charged
to the node's slot budget.

Keyed operators do not accept `async def`: their state rows are valid for one task only.

## What went wrong

Both were found by reading, and have tests. A `CancelledError` from something that the function awaited ended its task
silently, which dropped the record. A function that blocked the loop also blocked its own timeout, while the idle compute
thread kept reporting; the worker now stops reporting, so the agent ends it.

## Result

`python -m benchmarks.service_calls.measure --duration-s 25`, measured once on a busy 8-core machine: 2,000 aiohttp
calls/s of 50 ms ran on 1 slot, with 0.39 cores for the whole cluster, at most 1.3 s behind, and all 90,000 replies in order.
