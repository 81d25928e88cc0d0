# A rewind lost the part that was being published when its sink moved

- **Found by** an independent check (retest of the third operations report's fixes, 3). The newer version was submitted while the restored one published its first part.
- **Cause.** The log read the previous version's receipts at the definition, which precedes those of the `PublicationDrain`.
- **Fix.** Receipts count for the previous version until the attempt that committed the savepoint's epoch is replaced.
- **Test.** `test_log_records_a_publication_that_ends_after_the_version_change`.
- **Cost.** `status` now prints `keep_`, which [repeats what the job does compute again](rewind-without-recomputation.md).

A publication by an attempt without a checkpoint of its own, or one whose receipt is never logged, is still not counted.
