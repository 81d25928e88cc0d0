# Freshness ignored rows that a failover had lost

- **Found by** the promise check (K10). An independent check (connectors) saw a table lag by 19 s while `status` said 3.1 s.
- **Cause.** Only the worker knew of the repetition, and a sink without new output never looked.
- **Fix.** It reports the coverage of the first repeated checkpoint, which counts until the current checkpoint is published.
  One worker verifies an idle sink's destination every 3 s, in a thread.
- **Tests.** `test_sink_without_new_output_publishes_lost_rows_again`, `test_freshness_counts_lost_output_until_it_is_published_again`.
- **Cost.** That query. During the repetition, a sink that rarely has output reports the age of its last surviving checkpoint.
