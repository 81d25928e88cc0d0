# A full store made jobs `unknown`

- **Found by:** an independent check, s2-clients 1; a regression of the release of an isolated coordinator's shards.
- **Symptom:** With two coordinators, a job was `stalled` for 10 s and then `unknown`.
- **Cause:** The owner released its shards to a peer that looked healthy, because that one probed the store only with reads.
- **Fix:** A peer whose write probe fails in an adoption probes with writes until one succeeds, and is isolated until then.
- **Test:** `test_coordinator_that_cannot_write_offers_itself_to_no_peer`
- **Cost:** None.
