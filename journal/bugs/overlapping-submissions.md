# Overlapping submissions lost a parameter

- **Found by:** an independent check, history H8 and operations 9.
- **Symptom:** Two `submit -p` commands overlapped and both succeeded, but one's parameter was reverted.
- **Cause:** The client merges the stored parameters before it runs the file, and nothing checked that they were still current.
- **Fix:** After it takes its change token, the client reads the stored submission again. If that has changed, it starts over.
- **Test:** `test_submission_keeps_a_parameter_that_was_set_while_its_file_loaded`.
- **Cost:** `submit` downloads the stored code twice.
