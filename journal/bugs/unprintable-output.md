# Output was committed that no reader could print

- **Found by:** an independent check, core 8 and connectors 14, with the leads of both reports.
- **Symptom:** After a complex column, a 5,000-digit integer or 600 levels with a null, `read` crashed and never reached later output.
- **Cause:** The commit checked only that a value could be encoded.
- **Fix:** A column is refused unless its dtype has a standard type. Records with any type beyond those of MessagePack are decoded and printed before the commit. Printing reaches the same depth as encoding. `read` reports a part that an earlier release committed in such a form as a gap, and continues.
- **Test:** `tests.records.test_output_values.py`.
- **Cost:** One decoding and one JSON encoding for output that has such types; none for plain records.
