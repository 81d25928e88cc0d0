# Indirect changes of a key inherited state

- **Found by:** an independent check, retest3 2.
- **Symptom:** `submit` accepted a key that changed through a loop over `enumerate` or `zip`, a helper's exception, an Enum's method, or a table that
  a helper or `setup` fills. Release 0.4 refused most of these.
- **Cause:** The analysis followed only plain aliases, exceptions within one function, and writes to arguments. It ignored the rest.
- **Fix:** An unknown expression can share any part of its operands, and an unknown function or method can modify them. Every statement that runs within
  `try` or `with` counts, as do the writes of the module's functions to a global that the key reads.
- **Test:** `tests/engine/test_key_edits.py`, `INDIRECT_CHANGES`.
- **Cost:** More harmless edits need `--keep-state`, such as one to another field of a record that a helper returned.
