# A changed parser in a filter kept its state

- **Found by:** an independent check, r2i 4.
- **Symptom:** `submit` accepted a changed `read` in a filter that sets the key's field.
- **Cause:** A filter's methods count as pure if their result is used, so that an edited condition needs no `--keep-state`.
- **Fix:** A filter that is shown to modify what the key reads is analyzed like a `map`. One that does so only within a method whose result it uses is still missed: that looks like any condition.
- **Test:** `test_side_effect_of_a_method_in_a_filter_is_compared`
- **Cost:** More edits of such a filter need `--keep-state`.
