# A rewind withdrew the output of an added source that started elsewhere after the restore

- **Found by** an independent check (r4b, a lead of 1), and confirmed on real processes. A source that was added after the backup joined a sink that the backup has.
  The plain `--rewind` lost the output of a custom source that starts at its end, of `KafkaSource(start=datetime.now())`, and of a file that `copytruncate compress` had rotated.
- **Cause.** `describe_omitted_input` assumed that these sources start at the same position each time. For files that holds only in the directories that the first submission listed.
- **Fix.** If the backup lacks its offsets, a source may omit input if it overrides `get_start_offset`, if it has any Kafka `start` but `"earliest"`,
  or if its directory was added later and has a rotated file that was last written before the first submission and changed since. `status` then offers `keep_` and `withdraw_`.
- **Test.** `test_rewind_keeps_output_of_an_added_source_whose_start_can_change`, and the next one.
- **Cost.** A fixed `datetime`, a constant start offset and a rotated file that is read again get both commands too, and `withdraw_` is the exact one. A source whose offsets are in the backup is not asked.
