# A waiting key that had moved made its new node slow

- **Found by:** a review, which ran the fix of `starved-peers.md` on real processes.
- **Symptom:** A healthy node was reported at 2% of normal speed, and given up.
- **Cause:** The key's former node had been busy and was now idle, so it counted as starved.
- **Fix:** A starved peer must have been observed in one sample with the nodes that are observed now.
- **Test:** `test_former_node_of_a_waiting_key_is_no_starved_peer`.
- **Cost:** None.
