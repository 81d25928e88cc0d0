# A second call with the same selection lost its rows

- **Found by:** an independent check, r3a 6. A regression of `record-identity.md`.
- **Symptom:** A custom sink wrote two kinds of rows to one table. If both masks selected the same records, the second call wrote nothing and raised nothing.
- **Cause:** The same selection counted as a retry, whatever its values.
- **Fix:** That holds only if the earlier call has raised. Otherwise the call raises `ValueError`, because a new load time cannot be told from a new row.
- **Test:** `test_other_values_for_a_completed_selection_are_refused_in_every_retry`.
- **Cost:** `own-retry-in-every-attempt.md` is open again for derived batches. It stalls, and loses nothing.
