# An unreadable part stalled a sink for good

- **Found by** an independent check, core 1. Release 0.4 could commit a part that cannot be decoded or printed.
- **Cause.** `--dead-letter` applied only to records that the sink had rejected, and their dead letters had to be printable.
- **Fix.** Such a part stalls with the `repair-sink` command. An undecodable part then becomes one dead letter, and an unprintable record its text.
- **Test.** `test_unreadable_part_of_an_earlier_release_becomes_a_dead_letter`.
- **Cost.** The dead letter of an undecodable part has no records.
