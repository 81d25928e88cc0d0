# A longer copy by `install` gave a false warning of a loss

- **Found by:** an independent check, t4b 3.
- **Symptom:** "was removed before the job had opened it" after the second update by `install`, `tar x` or `git checkout`, although the output was exact.
- **Cause:** A copy in which a partition continues is no new partition. Only its replacement by a rename was exempt from the report.
- **Fix:** A deletion that is followed by a new file of that name is exempt on the same condition: two polls saw the file with content, so every worker listed it.
- **Test:** `test_longer_copies_that_are_written_after_a_deletion_are_not_reported`.
- **Cost:** None.
- **Open:** The warning remains for updates within two polls, and for a final deletion within 10 s of an update.
