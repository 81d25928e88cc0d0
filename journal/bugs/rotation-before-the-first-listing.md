# A file that was input at the submission was skipped once it was rotated

- **Found by:** an independent check, s2-operations 3.
- **Symptom:** Its records were silently missing if the rotation preceded the first listing, as in a pending job or a replay after `--drop-state`.
- **Cause:** Only the modification time showed whether a rotated file preceded the job, and a rotation keeps it.
- **Fix:** A source without partitions also reads the last generation that was modified before the submission, unless it was rotated before it. Its change time bounds that rotation,
  as do the birth times of its archive and its successors.
- **Test:** `tests/engine/connectors/test_initial_files.py`.
- **Cost:** Where those times are missing or ambiguous, a rotation before the first listing makes the job also read one generation from before its submission.
