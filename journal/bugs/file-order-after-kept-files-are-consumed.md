# Workers choose different file names after a consumer has removed kept files (open)

- **Found by** an independent check (r4b 2). After `--rewind keep_TERM`, a consumer and a rescale, a later commit's file sorted before an earlier one. No record was lost or repeated.
- **Cause.** Each worker derives the sort epoch from its own first listing. A new worker finds no kept file and uses plain names, which sort before the old worker's.
- **Not attempted.** All workers need one stored sort epoch, which changes the stored format.
- **Test.** `test_new_worker_keeps_the_name_order_after_a_consumer_removed_the_kept_files` (expected failure).
