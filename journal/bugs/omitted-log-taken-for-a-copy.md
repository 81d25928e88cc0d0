# A partition moved into a log that the pattern omits

- **Found by:** an independent check, r3b, find 1. A regression of [the search for a header's copy](header-hid-a-truncation.md).
- **Symptom:** With `pattern="app.jsonl"`, a job that had read only the header committed and followed another writer's `app-2.jsonl`, which had that header too.
- **Cause:** A poll took any unselected file with a numbered name that had the header, and then differed, for the copy of `copytruncate`.
- **Fix:** An open file continues only in a copy whose name counts as input: one with a rotation suffix, or of a format that an earlier rotation has shown.
- **Test:** `test_file_does_not_continue_in_an_omitted_log_with_its_header`.
- **Cost:** A header again hides the first `copytruncate` to a name such as `app.1.jsonl` that the pattern omits.
- **Open:** A new attempt still accepts any numbered name. Names and contents do not tell the two cases apart, and a stop is long enough for a rotation.
  Both are expected failures of "A header can confuse omitted numbered files".
