# A deferred archive was not examined again

- **Found by:** a review of the fix for r3k 1.
- **Symptom:** If a followed file with its first line was truncated during their comparison, an archive stayed unread until the next attempt, without a warning. It was shown only with an injected error.
- **Cause:** The discovery dropped its decompressed copy, but kept it among the checked archives.
- **Fix:** A deferred copy is kept for the next discovery.
- **Test:** `test_archive_whose_comparison_is_interrupted_is_read`.
- **Cost:** No file of that worker finishes meanwhile.
