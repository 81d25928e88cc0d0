# A key function changed another branch's records

- **Found by:** a review, which looked for the mistake of `repeated-records.md` elsewhere.
- **Symptom:** With two consumers of one stream, a key function that modified its record changed what the other committed.
- **Cause:** Key functions run before the edges copy the records. The review suspected operators too, but they already got copies.
- **Fix:** At a branch, a key function gets a copy, unless the key is a field name.
- **Test:** `tests/engine/worker/test_branches.py`.
- **Cost:** One copy per batch for each such function.
