# A job ends with its bounded sources

## Problem

Input never ended, so a backfill kept its last windows open and its slots reserved. Every check of a job needed a cluster and an invented record from the future.

## The final watermark

| Option | Result |
| --- | --- |
| An infinite watermark, as in Flink | Not built. It is committed, so every record of a later run would be late, and a backfill could not continue live |
| The flush of idle inputs, up to the end of time (chosen) | It exists, and respects the firing limits. Each operator's watermark stops at its last result, or at twice that distance if timers set timers |

A timer that always sets another never ends. Dropping the timers that are set after the end would silently cut a chain of sessions in one `timer_ms`, so they fire. `context.has_input_ended` lets a periodic one stop, and
the job fails after 1,000 for one key. That flag compares with the latest event time, not with the watermark, which depends on timing.

## The state `finished`

| Option | Result |
| --- | --- |
| A mark in the manifest log | Not built. It needs a new format, and a rule for which change of the record starts the job again |
| The coordinator cancels the record, and sets `is_finished` (chosen) | Slots, deletion and resubmission work as for a cancelled job. If the write is lost, the job starts, finds its end and finishes again |

The record is marked only after the last checkpoint is published and the rolling sinks are flushed. A cancellation gives up on both after a timeout, which would be a silent loss here.

## The end of a Kafka topic

`"latest"` is stored with each partition's proof. Otherwise every rescale and shift would move it.

The first version took the broker's offset for the end time. With a transactional producer and old timestamps it read 1 of 5 messages: the search also matches transaction markers, which have the time of the commit.
That offset now only limits the reported backlog, and the read stops at the first message that has the end time.

## Tests without a cluster

`streamscale.testing` drives one real worker attempt, and starts in 4 ms on a busy machine. Calling the operators directly would have repeated the executor's routing, ordering and dead letters.
Only the test moves the watermark, since a source's confirmation of jumps and its idle timeouts follow the wall clock.
