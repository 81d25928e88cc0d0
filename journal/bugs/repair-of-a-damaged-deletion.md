# `repair` undid a deletion whose own entry was damaged

- **Found by:** a review; left open by [the first fix](repair-undoes-deletion.md).
- **Symptom:** `repair` listed a deleted job as resumed, and a new job of that name continued it, from state that a full disk had freed.
- **Cause:** The entry was the only record of the deletion.
- **Fix:** Before it stores an entry with a deletion, the writer copies the deletion to `manifests/SHARD/deletions/`. A repair treats the copies as intact entries.
  They are immutable and beside the log, so a restored backup has the copies of its own entries. In the job's marker, one could outlive a restore of the log and delete a live job.
- **Test:** `tests/checkpoint/test_repaired_deletion.py`.
- **Cost:** One more write for each deletion, of an object of about 200 bytes that stays. A deletion that an earlier release logged has no copy; its entry is folded within seconds.
