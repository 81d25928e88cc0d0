# Clock skew hid a backlog from `freshness_s`

Found by an independent check, s1-clients 8. With a node 60 s ahead of the coordinator, records that had waited 25 s were reported as 2 s
old, because the worker's arrival time was compared with the coordinator's clock.

Fix: each report of an agent has its sending time, from which the coordinator estimates the offset and converts arrival times. A takeover
likewise keeps the lag of a checkpoint that is dated in its future. It cannot measure the time between that checkpoint and itself.

Test: `tests/cluster/coordinator/test_clock_skew.py`. Cost: 9 bytes in each report.
