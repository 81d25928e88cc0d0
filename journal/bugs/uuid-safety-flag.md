# State with a `uuid1` failed the job

- **Found by:** an independent check, s2-clients 2a; a regression of the exact value checks.
- **Symptom:** The job failed once such a value also needed the tagged encoding.
- **Cause:** The comparison of pickles included `UUID.is_safe`, which describes the generator and not the value.
- **Fix:** UUIDs are compared by value.
- **Test:** `test_uuid_with_a_safety_flag_is_stored_in_a_tagged_value`
- **Cost:** None.
