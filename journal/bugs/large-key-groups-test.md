# A test of large key groups failed on a busy machine

- **Found by:** a review of a full test run.
- **Symptom:** It found no large key group in a report with 92 records and a busy time of 0.
- **Cause:** By reading, a progress report from within the task precedes the attribution of its time, and the test took that report.
- **Fix:** It takes the first report that has both. Its assertions are unchanged.
- **Test:** `test_only_key_groups_with_several_records_count_as_large`
- **Cost:** None.
