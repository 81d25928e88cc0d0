# A name without its program could be neither submitted nor deleted

- **Found by:** an independent check, s1-operations 8.
- **Symptom:** After a metadata loss, `submit` failed with "the code of version 1 is lost".
- **Cause:** Only the program named the job's parameters, and `delete` removed it before the log had the deletion.
- **Fix:** The record also names the parameters, so a submission that gives them all needs no earlier program. See also
  `deleted-job-remains.md`.
- **Test:** `test_damaged_program_is_named_and_its_parameters_are_dropped_only_on_request`.
- **Cost:** The metadata store holds the parameters' names.
