# `repair` refused an entry with a damaged version field

- **Found by:** an independent check, operations 14.
- **Symptom:** After one flipped bit, the job stalled with "format version 16388", and `repair` saw no damage.
- **Cause:** The checksum omits the version, so the entry looked like one of a later release, which must never be discarded.
- **Fix:** An unknown version is damage if it is outside 1 to 255, or if the body is readable and a neighbour of the same term has
  a known version. A flip in the low byte of a term's only entry still cannot be told from a later release.
- **Test:** `tests/checkpoint/test_version_damage.py`.
- **Cost:** None.
