# A subclass's renamed table got its last parts again

- **Found by:** an independent check, r2b 3. A regression of `routed-key-group.md`.
- **Symptom:** After a table's rename, a failover or a move to a copy repeated the last epoch before the rename, if the sink overrides `publish`.
- **Cause:** A repetition starts at the latest stored epoch, whose key groups had cursors only under the old name.
- **Fix:** The part's own cursor names no table and is written last, so a part that has it is skipped.
- **Test:** `test_renamed_table_of_a_subclass_gets_no_part_again`.
- **Cost:** One more query for each call of such a sink. A part whose own cursor was not written before the rename can still be repeated.
