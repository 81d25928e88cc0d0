# Changes to an outdated record were confirmed and then discarded

- **Found by:** an independent check, operations 7.
- **Symptom:** After an older metadata snapshot was restored, and before a coordinator had started, `delete` and `submit` reported
  success. The job returned, or kept its old code.
- **Cause:** The controller changed the outdated record, and the coordinator replaced the result with the logged one.
- **Fix:** Until a coordinator has reported a job, the controller compares its record with the log before it issues a change
  token, and replaces an outdated one itself. `delete` fails if the same job returns.
- **Test:** `test_change_applies_to_the_logged_record_if_the_metadata_is_older`.
- **Cost:** A job that no coordinator has reported to this leader cannot be changed while the checkpoint store is unavailable.
