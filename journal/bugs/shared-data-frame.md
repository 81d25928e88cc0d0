# A cached data frame was shared between results

- **Found by:** an independent check, r3j 4.
- **Symptom:** Running totals were committed instead of each record's value.
- **Cause:** The copy shares objects whose Python constructor it would have to call, which included the block manager and indexes of pandas.
- **Fix:** The classes of NumPy and pandas are pickled like those of the standard library, except a `memmap`. Those of other libraries stay shared,
  because unpickling can lose an identity that a forward edge keeps.
- **Test:** `test_data_frame_is_copied`, `test_masked_or_record_array_is_copied`
- **Cost:** A frame that a function returns with each record is copied each time, like any other lookup table.
