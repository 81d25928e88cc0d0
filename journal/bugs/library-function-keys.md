# A library function of the same name counted as the same key

- **Found by:** a review of the key comparison.
- **Symptom:** Importing `basename` from `ntpath` instead of `posixpath` kept the state.
- **Cause:** Such a function was described only by its name.
- **Fix:** Its top-level package is compared too. The known issue's third case, a property of a source's `schema`, was no bug: records stay dictionaries, so that job fails at its first record.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** Replacing a package with an equivalent one needs `--keep-state`.
