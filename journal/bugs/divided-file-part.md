# A file sink skipped all calls for a part but the first

- **Found by:** an independent check, r2f 9.
- **Symptom:** A subclass that wrote chunks stored 10 of 100 records.
- **Cause:** The first call's file counted as the whole part.
- **Fix:** Calls are numbered as for a table, and a later call's file name has its number after the part's index.
  A refusal would come too late: the first chunk's file would hide the corrected sink's whole part.
- **Test:** `test_each_call_for_one_directory_writes_one_file`.
- **Cost:** A digest of each batch that a custom sink passes to a file sink.
