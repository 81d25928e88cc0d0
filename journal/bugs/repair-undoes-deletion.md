# `repair` undid a deletion

- **Found by:** a review.
- **Symptom:** A deleted job resumed from its checkpoint before the damaged entry, although a full disk had freed that state.
- **Cause:** A repair discarded every later entry, and a deletion is the only one that frees data before a snapshot has it.
- **Fix:** The repair's entry repeats the deletions of the intact later entries. If the deletion's own entry is damaged, nothing in the log tells
  it from a job whose record the metadata store lost, so that job is kept; the README lists this.
- **Test:** `tests/checkpoint/test_repaired_deletion.py`.
- **Cost:** None.
