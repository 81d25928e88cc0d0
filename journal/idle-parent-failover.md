# A failover stalls a child table whose parent is idle

- **Found by:** an independent check, r3j 1 and 2.
- **Symptom:** Both tables stayed at 100 of 150 rows, or 50 valid child rows became dead letters.
- **Cause:** By reading, an idle sink is verified only when an epoch starts, and the child's failure stops the epochs.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_rejections_and_copies.py`
- **Cost:** None.
