# Rotations before the first listing can be misjudged

- **Found by:** an independent check, r3i 4 and 5.
- **Symptom:** Two generations were interleaved, or one from before the submission was read.
- **Cause:** By reading, `submit` records no empty file, and a first delayed archive is dated by its own birth.
- **Fix:** None was tried.
- **Test:** Expected failures in `tests/known_issues/test_first_listing.py`
- **Cost:** None.
