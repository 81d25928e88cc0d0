# One key's open windows took quadratic time

- **Found by:** an independent check, core 11.
- **Symptom:** Inserting 10,000, 20,000 and 40,000 windows of one key took 0.8, 4.1 and 12.7 CPU seconds, in one call that reports no progress. By extrapolation, about 90,000 reach the hang timeout of 60 s.
- **Cause:** The index probed by the hash alone, which the windows of a key share.
- **Fix:** The first position also depends on the tag. The index is not stored, so no format changes. 40,000 windows now take 0.022 s.
- **Test:** `test_windows_of_one_key_do_not_share_a_probe_sequence`.
- **Cost:** One addition per lookup.
