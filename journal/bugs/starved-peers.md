# A very slow node was never found

- **Found by:** a review of K16, which ran its simulation for 900 s instead of 200 s.
- **Symptom:** With one of 15 nodes at 10% of normal speed, the lag reached 711 s and still grew. The job took 23 nodes, and kept the slow one.
- **Cause:** The slow node left its peers under 16% busy, too little for an observation. It was then the only observed node, so its change counted as one that all nodes share.
- **Fix:** Recently observed peers of a saturated worker count for the common change. Peers that were always idle do not, because a key that waits for a service looks the same there.
- **Test:** `test_node_that_starves_its_peers_is_found`. The simulated node is found in 2 s, and the job is fresh again by 400 s.
- **Cost:** None measured.
