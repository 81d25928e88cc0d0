# A window's dead letter had the state that its failed call left

- **Found by:** an independent check, t3b 6.
- **Symptom:** A `result` that removed elements and then raised left `"state": []` in the dead letter.
- **Cause:** The dead letter had the object that the function got.
- **Fix:** After a failure, the stored values are decoded again.
- **Test:** `test_dead_letter_of_a_window_has_its_state_before_the_call`
- **Cost:** One more decoding of the windows that close together with a failed one.
