# A rejected record became several dead letters

- **Found by** a review (K12). An independent check (connectors) saw up to 7 copies, also after a mere restart of PostgreSQL.
- **Cause.** A part that was offered again was rejected again.
- **Fix.** Before it rejects a record of an inherited or repeated part, the worker searches the committed dead letters for it.
- **Tests.** `test_failover_repeats_no_dead_letter`, `test_crash_after_a_dead_letter_does_not_repeat_it`.
- **Cost.** Such a rejection reads the job's dead letters since that part.
