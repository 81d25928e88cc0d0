# Freshness ignored rows that a failover had lost

- **Found by** the promise check (K10). An independent check (connectors) saw a table lag by 19 s while `status` said 3.1 s.
- **Cause.** Only the worker knew of the repetition.
- **Fix.** It reports the coverage of the first repeated checkpoint, which counts until the current checkpoint is published.
- **Test.** `test_freshness_counts_lost_output_until_it_is_published_again`.
- **Cost.** During the repetition, a sink that rarely has output reports the age of its last surviving checkpoint.
