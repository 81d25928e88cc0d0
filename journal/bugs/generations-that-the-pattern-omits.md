# A pattern hid missed generations

- **Found by:** an independent check, files 3.
- **Symptom:** `pattern="app.jsonl"` skipped missed generations such as `app.1.jsonl`.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** A name is input once a file was seen to be rotated to one of its format. Before the first partition there is no such evidence, so it is reported.
- **Test:** `test_missed_generations_are_read_with_any_pattern` in `tests/engine/connectors/test_file_copies.py`.
