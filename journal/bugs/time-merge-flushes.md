# Window and timer results had another order in a replay

- **Found by:** a review (K5, K47), and reproduced by an independent check, eventtime K5.
- **Symptom:** An operator that got results beside another stream, or timer results under a new key, differed from its replay in most rows.
- **Cause:** Results fire a pipeline latency after the records that make them due. [The first fix](../time-merge.md) broke P2.
- **Fix:** Time merges, with two changes. One merge directly precedes each stateful operator that needs it, so no branch has its own.
  On unordered input, all related merges flush in that epoch instead of lowering positions, and flushed records fire no timers.
- **Test:** `tests/engine/worker/test_time_merge.py`, and `test_random_graph_gives_the_same_output_live_and_in_replays`.
- **Cost:** Records wait for earlier results, up to 40 s beside a silent partition. A backlog of a million records took 19.6 s
  instead of 14.1 s, once, on a busy machine. Removing a merge needs `--drop-state`.

The promise check ran with an `on_timer` on the pipeline's `users`, and a relay with a timer before the ledger's join:

| Build | Violations with seeds 1010 and 1011 |
| --- | --- |
| Without merges | None of P1 or P2; 69,948 and 79,472 of replay equality |
| With merges | The join lacked 105 and 138 rows; the listed ones were of the last events. A stopped input was flushed only after 40 s |
| With a flush 2 s after all input stops | None of correctness; 21 and 29 samples of understated freshness |

Held records of a restored backlog had counted from their epoch, not their arrival. That was corrected after the last run, and has only a unit test.

## Undone

The design is in commit 4e4c7c5. An independent check (retest4) showed four regressions in plain use, none of which the promise check's jobs have:

| Regression | Cause, from reading |
| --- | --- |
| Two branches meet in a sink, and 87 of 200 records overtake their key's earlier one (P2) | The merge delays one branch, and the sink has none |
| Windows stop closing beside an idle source | `MergeFrontiers.limit_input` caps every operator above a merge, also during the flush of an idle input |
| After an upgrade, the new code gets the old code's records and keys | A merge always holds about a second of input, and nothing drains it before a version change |
| A quiet partition throttles the source, and causes scale-ups | Held bytes are charged to the sources, and a window's merge is never flushed |

They are worse than a replay that differs, for which `sort_by_time` is a remedy. A third attempt must delay every branch that meets a merged one,
and drain merges before a new version.

[The third design](../in-band-watermarks.md) holds no records.
