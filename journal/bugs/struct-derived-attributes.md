# An edge replaced the attributes that `__post_init__` rebuilds

- **Found by:** an independent check, r3f 3.
- **Symptom:** A `Struct` with an `re.Match` as an attribute failed the job, and an index no longer referred to the items of a field.
- **Cause:** [Restoring the fields](struct-post-init-on-edges.md) also pickled and restored `__dict__`.
- **Fix:** Only the fields that the second call changed are restored. Other attributes are computed again, as in 0.4, so one that has a field's value from before its conversion is still wrong.
- **Test:** `test_post_init_rebuilds_derived_attributes`
- **Cost:** A comparison for each container field.
