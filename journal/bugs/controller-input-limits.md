# Accepted input crashed every controller

Found by an independent check, interfaces 14.

| Input | Cause | Fix |
| --- | --- | --- |
| `--static-slots 1e308` | The saving overflowed | At most 1,000,000 are accepted, and stored values are clamped |
| A job record just below 1,400,000 bytes | The rescale request did not fit, and its write ended the leader | Users' changes are limited to 1,000,000 bytes. A request that still does not fit is an evaluation error of that job |
| 6,000 operators | Forward groups took quadratic time in the event loop | A disjoint-set forest, and a limit of 2,000 operators |
| Huge integers, deeply nested patches | Uncaught errors gave HTTP 500 | HTTP 400 |

Test: `tests/cluster/controller/test_input_limits.py`. Cost: the three new limits.
