# A constructed part hid another table's rows

- **Found by:** an independent check, r2f 2. A regression.
- **Symptom:** A subclass first passed a part from `OutputPart(...)` to another table. Its own table got 0 of 100 rows.
- **Cause:** That part lacked `deferred_calls`, so its call wrote the part's cursor at once, and the part counted as complete.
- **Fix:** A built-in sink takes the missing fields from the part of the same identity that the engine is publishing.
- **Test:** `test_constructed_part_does_not_complete_the_part_for_other_tables`.
- **Cost:** The same extra queries as for a part from `dataclasses.replace`.
