# Subclasses of scalars failed the job, and nanosecond times became integers

- **Found by:** an independent check, core 9 and 12 and files 15.
- **Symptom:** A subclass of `str`, `int` or `datetime` in output failed the job. A `datetime64[ns]` scalar was committed, and stored in state, as an integer.
- **Cause:** Only subclasses of containers were converted. Scalars used `tolist`, which returns an integer for every time that Python cannot hold; columns had a check for one unit only.
- **Fix:** `engine/base_values.py` converts a subclass of every standard type. Scalars and columns share one conversion, which refuses a time that would lose nanoseconds or become an integer.
- **Test:** `tests.records.test_output_values.py`.
- **Cost:** One more pass over a time column.
