# A source on the workers that it sends to

## Problem

`scenarios/many-keys.toml` runs a source subtask and a keyed subtask on each of 16 one-core machines. Under a backlog,
the workers computed for about 0.72 of the time, and the three cores that we sampled were 15 to 20% idle. Other processes
take about 12% of a core, so the limit is about 0.85.

A worker ran its oldest epoch first. It therefore read epoch n + 1 only after it had processed epoch n, and no receiver
could start n + 1 before that. Every epoch took as long as its slowest worker, and the slowest changes all the time.

## Changes

- A source's group precedes the worker's other operators if that worker is one of several that it sends to.
- Under a backlog, a job of two stages with at least 8 source workers keeps up to 7 epochs in flight instead of 3.

Measured in one overloaded run with 4.8 million keys, which changed the setting every 10 s. Each row has three or four periods.

| Setting | Records/s of a worker: mean (range) | Compute time |
| --- | --- | --- |
| Neither | 2,500 (2,340 to 2,630) | 0.73 |
| The source runs ahead | 2,530 (2,370 to 2,670) | 0.75 |
| More epochs in flight | 2,460 (2,270 to 2,630) | 0.72 |
| Both | 2,740 (2,670 to 2,780) | 0.82 |

Each change alone had been tried in an earlier run, and nearly discarded. The price is up to a second more of queued work
before a switch under backlog (calculated). Deeper jobs keep their window, because they were not measured.
