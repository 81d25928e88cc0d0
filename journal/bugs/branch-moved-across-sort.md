# A sink that moved across sort_by_time lost or repeated records

- **Found by:** an independent check, r3e 1.
- **Symptom:** Changing `events.sink(...)` to `ordered.sink(...)` committed the held records twice, and the reverse never.
- **Cause:** The [first fix](operator-moved-across-sort.md) looked only at the sort's ancestors.
- **Fix:** An operator has moved if it gets a source's records through the sort in one graph, and only past it in the other.
- **Test:** `test_branch_does_not_silently_move_across_sort_by_time`
- **Cost:** Such a move needs `--keep-state`.
