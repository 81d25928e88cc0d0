# State with `cache_hash=True` failed the job

- **Found by:** an independent check, s2-clients 2b; a regression of the exact value checks.
- **Symptom:** A hashed `Struct` was refused once it needed the tagged encoding.
- **Cause:** The slot in which msgspec caches the hash counted as an undeclared attribute.
- **Fix:** That slot is left out.
- **Test:** `test_cached_hash_is_no_undeclared_attribute`
- **Cost:** None.
