# A null turned a column's integers into floats

- **Found by:** an independent check, t3b 3.
- **Symptom:** A pandas or PyArrow integer column with one null was committed as rounded floats and `"NaN"`. Nulls in float, categorical and nested columns changed too.
- **Cause:** `build_column` left the conversion to NumPy, which has no null.
- **Fix:** The rows that are or contain a null keep their Python values. The others are converted as in a batch without nulls.
- **Test:** `tests.records.test_nullable_columns.py`
- **Cost:** A column with a null is an object array. A nested PyArrow column is scanned in Python.
