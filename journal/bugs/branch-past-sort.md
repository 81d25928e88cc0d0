# One branch of a source could leave `sort_by_time`

- **Found by:** an independent check, r3k 2.
- **Symptom:** New records of a key were committed between its held ones.
- **Cause:** The comparison asked only whether a source still reaches an operator through the sort, which another branch of it did.
- **Fix:** It also counts paths, from each source and changed edge. Fewer through the sort and more around it, or the reverse, is a move, also of a renamed branch.
  Like any edit of a filter's condition, a swap of two branches that are both renamed is not detected.
- **Test:** `test_branch_does_not_silently_leave_sort_by_time`, `test_only_a_branch_that_changes_sides_counts_as_moved`
- **Cost:** Removing a sorted branch and adding an unrelated one around the sort, in one version, needs `--keep-state`.
