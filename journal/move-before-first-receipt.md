# A sink that left its database of release 0.4 had no period for it

- **Found by:** an independent check, r3a 4.
- **Symptom:** A sink moved before its first output after the upgrade, and later returned. The table got the intermediate files' output, or its lost rows stayed lost.
- **Cause:** A departure is recorded only from a receipt with a destination ID, and 0.4 logged no receipts.
- **Fix:** Open, not attempted. The first receipt of every sink, also of a file sink, would have to start a period after one with unknown last parts.
- **Test:** `test_returning_sink_publishes_the_lost_rows_of_release_0_4`, an expected failure.
