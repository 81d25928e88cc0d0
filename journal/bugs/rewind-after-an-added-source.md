# A rewind withdrew the output of a Kafka source that was added after the backup

- **Found by** an independent check (retest of the third operations report's fixes, 2). The source had `start="latest"`. Release 0.4 loses it too.
- **Cause.** Sources were asked for omitted input only if the whole job was newer than the backup.
- **Fix.** The log derives the epoch after which each source chose its start positions, also after a reset. Each source of the sink whose positions the backup lacks is asked.
- **Test.** `test_rewind_keeps_output_of_an_added_kafka_source`, and the next two.
- **Cost.** Two integers per source in snapshots. A source that an earlier release started counts as one in the backup.
  One that is first added after the restore looks the same, so `status` offers `keep_` and `withdraw_` for it too.
