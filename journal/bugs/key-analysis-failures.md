# The key analysis crashed `submit`

- **Found by:** an independent check, retest3 1.
- **Symptom:** A lookup in a ConfigParser section, in `os.environ` or in 3,000 linked objects crashed `submit`, also for stored code of 0.4.
- **Cause:** `get_member` asked any mapping for a name of any type, and no caller handled the analysis's exceptions.
- **Fix:** Such a member is unknown. Any other failure leaves that operator's key undescribed, which counts as changed unless the program is the same.
- **Test:** `tests.submission.test_key_edits.py`, `test_failed_analysis_leaves_only_the_affected_keys_undescribed`.
- **Cost:** Every edit of a job with an undescribed key needs `--keep-state`.
