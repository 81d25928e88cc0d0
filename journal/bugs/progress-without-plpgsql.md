# A part of over 1,000 records needed PL/pgSQL

- **Found by** an independent check, as a lead. A regression of `slow-table-backlog.md`: the sink stalled if its role could not use the language.
- **Cause.** A `DO` block sent the progress notice.
- **Fix.** The notice that the server sends for an empty `tsquery` replaces it.
- **Test.** `test_large_part_reports_progress_without_plpgsql`.
- **Cost.** None.
