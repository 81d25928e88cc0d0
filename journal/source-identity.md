# Deleted and replaced input

## Problem

Deleting a file that was fully read is routine. Deleting one with unread records must stop the job. A checkpoint holds
only an offset, so a new worker cannot tell the two apart, or tell a rotated file from the one that it was reading.

## Deleted files

| Option | Outcome |
| --- | --- |
| Any missing file is an error | Routine retention stops the job |
| The worker remembers each file's last size | The next attempt has forgotten it, and must either always fail or silently continue |
| The worker that saw the file's end commits the offset -1 | Chosen. A file that disappears while the job is down is still an error |

## Rotation

That rule lost data silently. A writer appends its last records and renames the file at once, so the worker, which polls
about once a second, took the previous end for the real one. A rename to another matching name repeated every record.

| Option | Outcome |
| --- | --- |
| Tell users to wait before they rotate | The first release. No rotation tool does |
| Find the renamed file by its first line | Files that start with the same header record would be confused |
| The inode in the partition's name | Copying the directory would make every file new |
| The owner keeps each file open, and finishes a removed one through its descriptor | Chosen. It costs a descriptor per file. The same inode under a matching name is an error |

A descriptor does not move with its partition. A rescale just after a rotation lost the file's last records silently, and
a rollback failed the job. A new reader now looks for the file by its first line, but only under the old name plus a
suffix, and only if one file matches. An end offset that the previous owner saw no longer proves that a file was finished.

## Proofs instead of cases

Black-box tests then failed on two rotations while stopped, equal first lines, `copytruncate` and a file that returns.
The descriptor, the first line and the name each covered some cases. A position now carries a proof: the inode, a checksum
of the first 4 KiB, and one of the 4 KiB before the offset. A partition continues in the file that matches.

The difficulty is that only a partition's owner has its current proof, while one other worker discovered files.

| Who decides that a file is new | Outcome |
| --- | --- |
| A stateless function of the partition names and the listing | Not built. With constant headers, the matching changes when an unrelated file is deleted |
| Every worker votes, and the coordinator intersects | Not built. Each report would list every file of the other workers |
| One partition per first line | Not built. Files with one header would have no parallelism |
| The owner of the most closely related partition (same inode and prefix, first line, series), else the first worker | Chosen. No protocol change |

Wrong guess: the first version proved only the bytes that were read, so an unread file had just its first line and inode.
A seeded test of random rotations, copies, restarts and rescales, with a constant header, failed 15 of its first 17 seeds:
ext4 reuses an inode at once, and files changed between discovery and admission. The prefix checksum now starts at
discovery and is part of the name, and the discovering worker follows the file until it is admitted. Then 500 of 500 passed.

Rotated files were never input, and reading them all would change existing jobs. One is read only if it is newer than the
first file that the job read under that name, and is not a copy of a followed file.

Tombstones are not pruned: no time bound is safe, and indexes are positions in an append-only list. The limit of 16,384
came from the 14 bits of a record's position; beyond it, a second column holds the partition and offset.

## Compressed and numbered generations

A trial of 12 rotation schemes on a cluster, with four rotations while it was stopped, found two more faults.
`copytruncate` with `compress` failed the job at every rotation, and any compression did after a stop. Restoring only
the file that the error named would then have skipped the later compressed generations silently. Reading every `.gz`
file was rejected: it adds old archives to existing jobs, and every attempt would decompress them to recognize them.
Only the owner of an unfinished, missing file decompresses, from the archive that matches its proof onwards.

Rotation to `app.1.jsonl`, or to a time with a fraction, made each generation its own series, and reordered a key in
3 of the 12 schemes. A wider name pattern would also have joined parallel shards such as `app.0.jsonl` and
`app.1.jsonl`. Such names join a series only once a file of that series was seen to be renamed to one.

## Order across files

| Option for partitions on different workers | Outcome |
| --- | --- |
| A common cut time per epoch, from the coordinator | Not built. It needs feedback from every worker before each epoch, which ends pipelining |
| Admit a file once its predecessors are read | Not built. One file per round trip, and the autoscaler sees no backlog |
| Files that succeed each other (a series) have one owner, and each worker merges its series exactly | Chosen. Different workers' backlogs still advance independently; the watermark keeps that correct for windows |

The merge reads ahead in the series that is furthest behind. Its first version fixed the bytes per record for a whole
epoch; the initial guess of 1 gave thousands of tiny chunks, and 37 µs per record instead of about 6 (measured, busy machine).

## Implausible times

A time over 10 minutes beyond its clock is ignored for the watermark. Ignoring smaller excesses would stop all windows of
a producer that is 30 s ahead, so those are clamped to the time up to which the partition is read. File times and producer
timestamps can themselves be wrong (1970 in some archives), so they are the clock only while the partition is not past them.

No clock exposes a record that is a day ahead within last week's backlog. While a series has unread input, its watermark
is therefore also bounded by the records that were read ahead, or else by the latest of 15 sampled times that is at most
10 minutes past their median. The median plus 10 minutes was tried first, and still made those 10 minutes late.

## Truncated Kafka logs

librdkafka validates a leader epoch after a seek, but with `auto.offset.reset=error` it gives the point of divergence only
in the error's text. The source instead fetches its last message again at each assignment, and compares the leader epoch
and a checksum. That also works for brokers without epochs. With `skip_deleted`, a bisection over leader epochs finds the
divergence. Tested only against the scripted broker.

## Re-created Kafka topics

| Option | Outcome |
| --- | --- |
| Fail while the topic is shorter than the offset | The first release. The job resumed once the topic had grown, and skipped its first records |
| The topic ID in the partition's name | Chosen. A stored name without an ID matches any ID, so older checkpoints resume |

`describe_topics` goes to the controller, which may be down, so only the first request blocks. It had timed out on the
mock broker because that has no controller until `rd_kafka_mock_set_controller_id` names one.

## Replaced files

We first kept a fingerprint of each file in the worker's memory. Once failed workers were replaced, the retry lost the
fingerprint; with lines of equal length it would have continued in the middle of the new file. The hash of the first
line is now part of the partition's name, which checkpoints store.

## The last line

We first required a newline. A trial with files as editors save them showed the last record silently waiting forever.
No prefix of a JSON object is itself an object, so a last line that parses is now read at once.

## Kafka end offsets

End offsets were first queried through the fetching consumer. Each query waited behind a long poll on the same
connection: a median of 64 ms, which counted as the source's busy time in every epoch. A second client for queries takes
0.8 ms (measured, 20 queries to the mock broker, an 8-core machine shared with other work).

That client is now the admin client, whose queries are asynchronous, so a missing leader blocks only its own partitions.
Together with the default `fetch.wait.max.ms` of 500 instead of 100, an idle source of 12 partitions on 12 mock brokers
went from 1.66% of a core (an earlier run) to 0.48% (measured once each; the two changes were not measured apart).
