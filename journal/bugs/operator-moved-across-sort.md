# An operator that moved across sort_by_time miscounted

- **Found by:** an independent check, t3a 5.
- **Symptom:** `submit` accepted the swap of a counter and `sort_by_time`. The held records were counted twice, or never.
- **Cause:** The comparison of two graphs ignored which operators the held records had passed.
- **Fix:** It refuses a move of any operator from one side to the other, also in a rollback. `--keep-state` or `--drop-state` accepts it. A stateless operator that is also renamed counts as a new one.
- **Test:** `test_operator_does_not_silently_move_across_sort_by_time`
- **Cost:** A harmless move, as of a filter to below the sort, needs `--keep-state`.
