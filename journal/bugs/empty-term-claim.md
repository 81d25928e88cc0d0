# A damaged version byte of 0.4 looked like a later release

- **Found by:** an independent check, operations 14; left open by [the claim's version](term-claim-version.md).
- **Symptom:** `repair` refused the only entry of a term of 0.4 if its low version byte was flipped.
- **Cause:** An empty claim counted as no evidence of the term's version.
- **Fix:** Every later release writes its version into the claim, so an empty one proves an earlier release, whose versions are all known.
- **Test:** The last one of `tests/checkpoint/test_term_claims.py`, formerly an expected failure.
- **Cost:** None. No future release may write an empty claim.
