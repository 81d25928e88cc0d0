# Generations with an equal start were lost

- **Found by:** an independent check, files 4.
- **Symptom:** Generations with an equal header or NUL bytes were lost.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** A copy is no longer than its original, equals it at its own end, and has a rotated name of it. A proof that matches diverging files continues in the oldest.
- **Test:** `test_generations_with_an_equal_header_are_read` in `tests/engine/connectors/test_file_copies.py`.
