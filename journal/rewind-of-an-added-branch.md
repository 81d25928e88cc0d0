# A rewind kept the output of a source and sink that were added together

- **Found by** an independent check (retest of the third operations report's fixes, 4b). The printed `keep_` repeated all lost output. Release 0.4 is exact.
- **Cause.** Any epoch that the restored version committed without the sink counted, also if that version had none of the sink's sources.
- **Fix.** Those epochs count only if [a source had started](rewind-after-an-added-source.md) that is upstream of the sink, or that the job no longer has.
- **Test.** `test_rewind_withdraws_output_of_a_sink_that_was_added_with_its_source`.
- **Cost.** If a lost version fed the sink from a source that now feeds only other sinks, the plain rewind loses that output, as for any changed code that emits less.
