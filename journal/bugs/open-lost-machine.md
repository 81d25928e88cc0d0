# A lost machine (open)

- **Found by:** a review (K16).
- **Tried or found in simulation:** With 210 GB on 15 one-core nodes, the 14 survivors are saturated. The lag is 13 s when new nodes arrive, peaks at 77 s while they load 85 GB, and is 1.5 s again 420 s after the loss.
- **Why it stays:** It needs spare capacity or cheaper transfers. The real runs ended after 228 and 381 s, so they neither confirm nor refute this.
- **Test:** `test_busy_job_stays_fresh_through_a_node_fault` is expected to fail.
