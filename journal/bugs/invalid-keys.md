# An invalid key passed validation

- **Found by:** an independent check, core 7 and 10.
- **Symptom:** An integer of 2^63 among string keys, or a lone surrogate, failed a job with `on_error="dead_letter"`. A `uint64` key became negative.
- **Cause:** `build_keys` checked types, and left ranges and encodability to the hash function, which runs after the error handling.
- **Fix:** `build_keys` accepts only keys that can be hashed. The sources, which had their own check with the same gap, use it too.
- **Test:** `tests/engine/operators/test_record_errors.py`.
- **Cost:** One more pass over the keys.
