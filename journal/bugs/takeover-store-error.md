# A takeover hid the store's error

- **Found by:** an independent check, s2-clients 1.
- **Symptom:** A job whose new coordinator could not claim its shard was `unknown`, without a reason.
- **Cause:** Only a damaged log was reported for a shard that is not taken over yet.
- **Fix:** A store error is reported in the same way.
- **Test:** `test_job_is_stalled_while_its_shard_cannot_be_claimed`
- **Cost:** None.
