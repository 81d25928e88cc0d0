# A hung database of an idle sink blocked another sink's rejections

- **Found by:** an independent check, r4d 3.
- **Symptom:** A dead letter and the rest of its part took 72 s instead of 2 s.
- **Cause:** Since `idle-parent-failover.md`, a rejection verified every other sink in the worker's thread.
- **Fix:** It omits PostgreSQL sinks whose DSN names another host, port or database.
- **Open:** A custom sink whose database is unknown still verifies all sinks, because a delay is better than wrong dead letters. Two addresses of one database count as two databases.
- **Test:** `test_rejection_does_not_query_a_sink_of_another_database`. The open cases are expected failures in `tests/known_issues/test_rejections_and_copies.py`.
- **Cost:** A parent's sink with another address is not verified, as before that change.
