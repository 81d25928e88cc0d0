# One dead letter of `sort_by_time` rejected earlier records

- **Found by:** a review.
- **Symptom:** If a record could not be held, the last valid records of its key were missing from the output.
- **Cause:** A repeated call got the record without its origin.
- **Fix:** The origin is bound to the function, which a repeated call keeps.
- **Test:** `test_record_that_sort_by_time_cannot_hold_affects_no_other`
- **Cost:** One more Python call per record.
