# A copied masked array lost its hard mask

- **Found by:** an independent check, as a lead on [the copies of masked arrays](shared-data-frame.md).
- **Symptom:** After a `map`, an assignment unmasked the elements of an array with `hard_mask=True`. 0.4 passed the array itself.
- **Cause:** The reduction of `MaskedArray` omits `hardmask`.
- **Fix:** The copy of a result hardens the mask again. An exchange, `flat_map` and `process` follow NumPy's reduction, as in 0.4.
- **Test:** `test_masked_array_keeps_its_hard_mask`
- **Cost:** One type check for each object in a result that is pickled.
