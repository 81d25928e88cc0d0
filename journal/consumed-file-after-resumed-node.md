# A resumed node wrote a consumed file again

- **Found by:** an independent check, r2f 4.
- **Symptom:** A node was paused during a write. After a takeover another published the part, a consumer removed it, and the resumed node wrote it again.
- **Cause:** Since `directory-restored-in-place.md` a worker ignores the cursors of terms that it does not know, which includes later ones.
- **Fix:** Open. Term IDs have no order, so a later term looks like one that a restore removed. Undoing that fix would lose output instead of repeating it.
- **Test:** `test_worker_that_resumes_after_a_takeover_repeats_no_consumed_file`, an expected failure.
