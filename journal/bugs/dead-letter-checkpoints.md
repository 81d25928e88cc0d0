# Two sinks with rejections fell behind without bound

- **Found by** an independent check (second connectors report, 5), with `--dead-letter` left on.
- **Cause.** Each part with a rejection needs a checkpoint. That checkpoint bypassed backpressure, read input and so queued two more such parts.
- **Fix.** While the publication queue is full, a checkpoint for dead letters starts at once and reads nothing.
- **Test.** `test_checkpoint_for_dead_letters_reads_no_input_while_sinks_are_behind`.
- **Cost.** More log entries while sinks reject records.
