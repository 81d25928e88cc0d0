# Two records of a list could swap their keys unnoticed

- **Found by:** an independent check, s2-operations (`test_missed_key_changes.py`, `key_pairs.py`).
- **Symptom:** A `flat_map` swapped the payer's and the payee's key, and each inherited the other's state.
- **Cause:** A list was described as the set of its elements.
- **Fix:** The description keeps their order.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** Reordering such a list needs `--keep-state`.
