# A merged custom source lost its dead letters

- **Found by** an independent check, connectors 12. With `merges_by_event_time`, 0 of 10 dead letters without a `partition` were committed.
- **Cause.** The merge commits a dead letter with its partition and offset, and both fields are optional.
- **Fix.** If one is missing, the reader reads the range again, and bisects it to find between which records the dead letter lies.
- **Test.** `test_merge_commits_each_dead_letter_with_its_offset`.
- **Cost.** Those reads. A source that sets both fields has none.
