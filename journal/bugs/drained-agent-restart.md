# A drained agent with a fixed port did not rejoin

- **Found by:** an independent check, t3c 7.
- **Symptom:** After a kill and an immediate restart, the controller never used it again.
- **Cause:** The drained process was identified by its address, and the new registration replaced the old one before it expired.
- **Fix:** A node record has a random ID of its process.
- **Test:** `test_drained_agent_rejoins_at_its_address_only_after_a_restart`
- **Cost:** One optional field in the node record.
