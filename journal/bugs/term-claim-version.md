# A damaged version byte looked like a later release

- **Found by:** an independent check, operations 14.
- **Symptom:** `repair` refused a term's only entry if its low version byte was flipped.
- **Cause:** The checksum does not cover the version, and only a neighbouring entry could show the term's real one.
- **Fix:** A term's claim holds its format version. The empty claims of earlier releases still rely on the neighbours.
- **Test:** `tests/checkpoint/test_term_claims.py`, formerly an expected failure
- **Cost:** One byte per claim.
