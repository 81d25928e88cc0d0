# The dead letter of a key function had the modified record

- **Found by:** an independent check, core 10.
- **Symptom:** A key function that removed a field and then raised committed the record without it.
- **Cause:** Only operators took a snapshot of their input.
- **Fix:** A key function gets one too, unless the key is a field name.
- **Test:** `test_dead_letter_has_the_record_as_it_was_before_the_call`.
- **Cost:** One pickle per batch, with `on_error="dead_letter"` only.
