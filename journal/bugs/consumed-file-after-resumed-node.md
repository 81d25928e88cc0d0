# A resumed node wrote a consumed file again

- **Found by:** an independent check, r2f 4.
- **Symptom:** A node was paused during a write. After a takeover another published the part, a consumer removed it, and the resumed node wrote it again.
- **Cause:** Since `directory-restored-in-place.md` a worker ignores the cursors of terms that it does not know, which includes later ones.
- **Fix:** Term IDs have no order, but a cursor that a restore has left exists before a worker first reads the directory. One that changes later counts.
- **Test:** `test_worker_that_resumes_after_a_takeover_repeats_no_consumed_file`, and the next one.
- **Cost:** A worker reads all cursors once per term.
- **Two takeovers:** A directory keeps two cursors per writer, so such a pause outlasts the part's. A worker now fails the publication if both have changed to unknown terms.
  Skipping the part instead would lose output if nodes from before a restore resume. It may leave a hidden `.pending` file. See `test_worker_that_resumes_after_two_takeovers_repeats_no_consumed_file`.
- **Open:** A worker that is paused before it first reads the directory. It finds the part's cursor from an unknown term, and no file. After a takeover it must skip the part,
  and after a restore of the store and the directory it must write it. Only the clocks could order the two terms, and an error there would lose the part.
