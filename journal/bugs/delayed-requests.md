# A delayed request changed a later job

- **Found by:** an independent check, history H2.
- **Symptom:** A `DELETE` timed out on a paused standby, and its retry succeeded. The standby later forwarded the first attempt,
  which deleted a new job of that name. `cancel` did the same, as could every other change.
- **Cause:** A request named only the job, not the record that it was made for.
- **Fix:** Each change carries a token with the job ID, the latest change and its own change ID (`change_tokens.py`). It applies
  only as that change's direct successor, and a repetition is recognized by its ID. The client takes a new token only when the
  record proves that the old one never applied. For a request without a token, the controller that receives it takes one, and then
  checks that the client is still connected. Drains and changes of Flink jobs have only that check.
- **Test:** `tests/cluster/controller/test_change_tokens.py`.
- **Cost:** One more round trip for each change.
