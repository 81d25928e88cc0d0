# Committed state with instances as dictionary keys could not be read

- **Found by:** an independent check, core 4.
- **Symptom:** After a restart or an added field, the job failed with `DecodeError` at the next record of the key.
- **Cause:** A value that does not encode to its stored bytes is decoded without its type, to look for unknown fields. That decoder refuses a map as a key.
- **Fix:** Such a key is wrapped while it is untyped, in both stored forms. Values that earlier releases committed become readable.
- **Test:** `tests.records.test_instance_keys.py`.
- **Cost:** Such a value is decoded level by level, once per change of its encoding.
