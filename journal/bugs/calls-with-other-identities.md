# Calls under other part identities shared their numbers

- **Found by:** a review of `own-retry-with-other-values.md` and `divided-file-part.md`.
- **Symptom:** A custom sink that gave each call its own `sink` or `part_index`, which works in 0.4, was refused or got other file names.
- **Cause:** Calls were numbered by destination alone.
- **Fix:** They are numbered by destination and part identity.
- **Test:** `test_calls_with_other_sink_names_are_independent`.
- **Cost:** None.
