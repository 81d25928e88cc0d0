# An index of due windows and timers

## Problem

A large firing is spread over many epochs, and each of them searched all due rows. Timers were also searched 10 s ahead in
every epoch, to tell the coordinator what will be due. Closing 5 million windows cost 19 times the CPU time of 500,000.

## Options

| Option | Outcome |
| --- | --- |
| A dense column of due times | Not built. A smaller constant, but still quadratic |
| Sorted runs of all rows | Not built. Every write of a session's timer would pay for a sort |
| Sorted runs whose stale entries are skipped when they fire | Not built. The coordinator would spend its firing budget on timers that have moved |
| Sorted runs only up to a horizon, less sorted runs of removals | Chosen. Counts are exact, and later rows keep the cheap minimum per block |

Windows also kept their open ends in a dictionary that every epoch sorted. They are now a sorted array.

## Results

CPU seconds of the workers while one subtask fires everything that is due at one instant. Measured on an 8-core machine,
with both versions running at the same time. The last change, which gathers a firing's rows once, was not measured alone.

| Case | `a741d73` | With the index |
| --- | --- | --- |
| 500,000 windows | 1.6, 3.7, 4.2 | 2.3, 3.5, 3.4 |
| 2 million windows | | 17 |
| 5 million windows | 62, 72, 74 | 44, 54, 51 |
| 10 million windows | | 82 |
| 500,000 timers | 8.1, 7.8, 8.6 | 6.3, 6.8, 6.2 |
| 5 million timers | 80 | 65 |
| The 6 s before those are due | 4.4 | 0.8 |

Timers are proportional, and so are windows from 2 to 10 million, at 8 to 11 µs each. Five million windows still cost 15 times
as much as 500,000. The likely cause is that only the smaller table stays in memory; the larger ones are checksummed files.
The search is 9% of the profile. Another 7% is `purge_tombstones`, which still scans the whole table.
