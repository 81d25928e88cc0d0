# A column of ints and floats did not behave like an array

- **Found by:** an independent check, core 1 and 2 and files 12; the cases with NaN were leads of those reports.
- **Symptom:** `astype` gave a column that was committed as undecodable bytes. `logical_not` gave objects, which `take` read as indexes. `out=` had no effect. A review found that `/=` divided twice before a zero divisor.
- **Cause:** NumPy keeps the `MixedNumbers` class when the dtype changes, and the engine took the class as proof of objects. The object loops of logical and comparing functions differ from the numeric ones.
- **Fix:** A column is mixed only if it also has dtype object, wherever that is asked. Logical functions get booleans. Comparing functions are repeated with floats if a value is not finite. `out` is written only after success. `take` refuses a selection that is neither booleans nor an integer array.
- **Test:** `tests.records.test_mixed_numbers.py` compares seeded columns with float columns and with Python values.
- **Cost:** One conversion per comparing function on a mixed column. `take` no longer truncates float indexes.
- **Retest:** an independent check (retest1 3 and 11) found that the fix broke the method `round`, and sorting of text that derives from such a column. Both are fixed and tested.
