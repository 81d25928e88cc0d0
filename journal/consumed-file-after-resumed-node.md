# A resumed node wrote a consumed file again

- **Found by:** an independent check, r2f 4.
- **Symptom:** A node was paused during a write. After a takeover another published the part, a consumer removed it, and the resumed node wrote it again.
- **Cause:** Since `directory-restored-in-place.md` a worker ignores the cursors of terms that it does not know, which includes later ones.
- **Fix:** Term IDs have no order, but a cursor that a restore has left exists before a worker first reads the directory. One that changes later counts.
- **Test:** `test_worker_that_resumes_after_a_takeover_repeats_no_consumed_file`, and the next one.
- **Cost:** A worker reads all cursors once per term.
- **Open:** A directory keeps two cursors per writer, so a pause across two takeovers outlasts the part's. More would lower the number of writers that fit.
  Counting the cursors of any unknown commit would lose output if a node from before a restore resumes.
