# `rollback --state` and a takeover reset a lagging job's freshness

Found by an independent check, s1-clients 10: 5 s was reported for a record that was 20 s old. A restored savepoint counted as covering
all input up to its creation. It now stores its checkpoint's `covered_until_s`. One of an earlier release gets at most the job's latest.

Test: `tests/checkpoint/test_savepoint_freshness.py`. Cost: one field in each savepoint.
