# A sink that left its database of release 0.4 had no period for it

- **Found by:** an independent check, r3a 4.
- **Symptom:** A sink moved before its first output after the upgrade, and later returned. Its lost rows stayed lost, or the table got the intermediate files' output.
- **Cause:** A departure was recorded only from a receipt with a destination ID, and 0.4 logged no receipts.
- **Fix:** A database whose cursors precede all periods counts as left at the first one. Its last parts are unknown, so the server ID of 0.4 is verified, as at any upgrade.
- **Open:** A file sink's receipts start no period, so its output counts as that database's. That needs a period in every file sink's receipt, and in every commit that workers get, which was not built.
- **Test:** `test_returning_sink_publishes_the_lost_rows_of_release_0_4`. The open case is `test_table_of_release_0_4_gets_no_output_of_an_intermediate_file_sink`, an expected failure.
- **Cost:** Such a return is verified at its first output, not while it is idle.
