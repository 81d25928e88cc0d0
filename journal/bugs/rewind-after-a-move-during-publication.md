# A rewind lost the part that was being published when its sink moved

- **Found by** an independent check (retest of the third operations report's fixes, 3). The newer version was submitted while the restored one published its first part.
- **Cause.** The log read the previous version's receipts at the definition, which precedes those of the `PublicationDrain`.
- **Fix.** Receipts count for the previous version until its last attempt is replaced. The savepoint names that attempt, which may have no checkpoint of its own after a worker's failure.
- **Test.** `test_log_records_a_publication_that_ends_after_the_version_change` and `test_log_records_a_publication_of_an_attempt_without_a_checkpoint`.
- **Cost.** `status` now prints `keep_`, which [repeats what the job does compute again](rewind-without-recomputation.md).

A part whose receipt is never logged stays unpublished, so the new destination gets it.
