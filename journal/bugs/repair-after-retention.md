# A repair returned to unpublished output that retention had deleted

- **Found by** an independent check (third operations report, 4). After a long sink outage and a `repair`, the job stalled on a missing bundle.
- **Cause.** Retention followed the latest published epoch, but a repair can discard the entries that record the publication.
- **Fix.** The unpublished output of the latest snapshot is a root of garbage collection, like its segments.
- **Test.** `test_retention_keeps_output_that_a_repair_makes_unpublished_again`.
- **Cost.** Those bundles stay until the next fold.
