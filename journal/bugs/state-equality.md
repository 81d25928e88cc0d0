# State changed although it was equal

- **Found by:** an independent check, files 5 and core 9.
- **Symptom:** A counter that `__post_init__` sets went 1, 2, 3, 1, 2, 3. A named tuple or enum in a set, a custom `tzinfo` and `fold` changed in the next batch.
- **Cause:** `==` was taken as proof that a value survives encoding. It ignores undeclared attributes, fields with `compare=False`, the types of set elements and zones.
- **Fix:** The quick check (`value_identity.py`) compares all attributes and zones, and gives up on any type that it does not know. The full check pairs set elements, and compares unknown objects by their pickles. `fold`, the zone of a `time` and the name of an offset are now stored. A fixed offset of another library is converted, since it behaves alike. Both checks now end on a cycle that `__post_init__` builds, on which the quick one never returned.
- **Test:** `tests/engine/test_state_identity.py`.
- **Cost:** One more pass over the attributes of each instance. A job whose state was silently reset now fails before the commit.
- **Retest:** an independent check (retest1 12) found two false refusals: a derived `deque` with a repeated string, since pickle's memo records identity, and `msgspec.Raw`. Both are fixed.
