# Input that was lost without a report

The docs listed these as limits. Each was observable.

| Case | Rejected | Chosen |
| --- | --- | --- |
| A moved file grows after it was finished | A longer timeout only moves the limit. Keeping every file open exhausts descriptors, and does not survive a restart | The proof has the new path, which is checked at a tenth of the file's age, at least every minute |
| A deleted file grows | Leaving it unfinished would fail the job at its next rescale | Its descriptor stays open while a read lease shows a writer |
| A new file equals a removed one | Continuing skips records. Failing stops a job whose daily file is often the same | It is new unless it has the modification time, or the inode of a file that was not deleted. It may be a restored copy, so it gets a warning |
| A file is removed between two listings | A thread that opens each new file still races, and its descriptor is in one worker only | One worker reads inotify events at each listing, and warns |
| An edit outside the checksummed 8 KiB | Verifying at each restart would block recovery on large files | A running CRC, verified at 2 MiB per listing |
| A Kafka truncation, after compaction removed the last message read | | If the next message has another leader epoch, a seek makes librdkafka ask where the old epoch ended. Tested against the scripted broker only |

These warn instead of failing, because a rollback restores nothing and closes the descriptors of deleted files. The cost of
the CRC was below the noise of a busy machine: 0.8 to 1.4 µs per record, against 0.7 to 1.4 before (three runs each).

A file that is replaced by a longer copy between two listings, or while the job is stopped, still continues: that is how
`rsync` appends.

## Kafka's start time

Under `read_committed`, Kafka's `fetchOffsetForTimestamp` finds nothing after an open transaction. The first fix searched
under `read_uncommitted`, and then needed an exception for a position beyond the end offset. The source now skips messages
until one has the start time, and stores that time as the partition's proof until then. That also covers a future start.

## Changes while the job is stopped

| Case | Rejected | Chosen |
| --- | --- | --- |
| A generation is compressed with zstd or zip | | It is read like the other formats |
| With another format, such as lz4 | A warning for each would make a job unhealthy at every rotation | A warning unless it has the modification time of a file that was read |
| A copy of the directory resets the times, so generations from before the job look new | A list in one partition's proof: another worker may have to decide, and a series may have no partition. A partition for each old file: thousands for an archive | Checksums of the ignored files form the name of one empty partition, which every worker gets |
| The same, for the order of unread generations | A fixed direction: logrotate's counters fall with time, and Log4j's rise | The distance from the counter of the unfinished file |
| A file is written and moved away | A warning whenever the directory changed during a stop, which every rotation does | A warning for each of three traces, below |

The traces are: a file that the job last saw empty is gone; the directory to which its predecessor was moved has a newer, unread
file of the same name pattern; or the directory's modification time changed although its entries did not. The last is disabled
once the job has seen the same while it ran, as with a producer's lock file. A file without any of them cannot be told from
a temporary file.

The test of the copy found two more faults, both for a file that held only the header line that every file has. Unfinished, it
continued in an older generation and repeated that one's records. Finished, it hid every later compressed generation.
