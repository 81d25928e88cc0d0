# A dead letter in repeated chunks loses another row

- **Found by:** an independent check, r3j 3.
- **Symptom:** A valid row was neither in the table nor a dead letter.
- **Cause:** By reading, `repeat` marks the records as unidentified, so the history of calls is dropped, and a cursor skips the retry's first chunk.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_rejections_and_copies.py`
- **Cost:** None.
