# Changed keys inherited state

- **Found by:** an independent check, operations 5 and 13; a review (K11).
- **Symptom:** `submit` accepted another slice, an f-string, `and` for `or`, a unary minus, a changed condition, and a change to
  one input of a union. It accepted any key from a client of 0.2. Counts started again or merged.
- **Cause:** A signature listed the kinds of bytecode that were known to matter, the inputs were compared as one set, and an
  absent signature counted as unchanged.
- **Fix:** The comparison is reversed. A description covers a function's whole syntax tree, except what is known not to affect the
  key's fields (`function_slices.py`), and each input is compared. A graph without descriptions counts as changed unless the
  program is the same; `submit` and `rollback` supply them by running the stored code. Changes in the input, in a library or in an
  external lookup remain undetectable.
- **Test:** `tests.submission.test_key_edits.py`, `tests/cli/test_earlier_clients.py`.
- **Cost:** More harmless edits need `--keep-state`, which the refusal now names first. A client of 0.4 or earlier needs it for
  every change of a stateful job.
