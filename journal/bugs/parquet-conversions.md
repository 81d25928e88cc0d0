# Parquet stored a UUID's bytes as text, and a Unix time as a date in 1801

- **Found by** an independent check (second connectors report).
- **Cause.** PyArrow casts a UUID's storage, and `datetime.fromisoformat` accepts a digit between the date and the time.
- **Fix.** A UUID becomes its usual text. Text that starts with nine digits is rejected as a time, as a number is.
- **Tests.** The last two of `tests/engine/connectors/test_sink_values.py`.
- **Cost.** None.
