# A second failover during a repetition lost rows

- **Found by:** an independent check, s2-connectors 2. A regression of `sink-receipts.md`.
- **Symptom:** 11 of an epoch's 20 rows stayed missing, and the job was `running`.
- **Cause:** During a repetition, a write verified only the last repeated part, which the replica had, and not its whole epoch.
- **Fix:** The repetition's receipt collects all parts of an epoch.
- **Test:** `test_second_failover_during_a_repetition_loses_no_part`.
- **Cost:** None known.
