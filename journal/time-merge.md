# Ordering window and timer results among other records

## Problem

A window fires after an epoch's records, a pipeline latency after they were read. In a backlog that is hours of event
time. An operator that merged results with another stream, or re-keyed timer results, therefore differed from its live
run in 83% and 48% of the rows of two jobs.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Insert `sort_by_time` | Every record waits `max_delay_s`, by default the whole freshness target, and the last ones wait for good |
| End each cut where a result is due | A replay takes a pipeline latency per window, and per timer |
| Fire windows by the merge time | A partition that lags loses its records |
| Stamp each record with the minimum over all partitions | It needs no idle timeout, but every reader needs every other's times, and a record fires its key's timer earlier |
| Hold a record only while an earlier result may still arrive | Chosen |

## Design

A result's *tick* is its time plus `max_delay_s`, which is where a record would fire it. Within a millisecond, operators
precede their consumers, and source records come last. The coordinator derives a *frontier* of each operator from its
watermark, its window size and its reported due times. A merge is a keyed operator whose watermark follows those, so
rescales, checkpoints and bounded firing needed no change. It stores a row per key group and epoch: a list per key would
rewrite a busy key's records in every epoch.

A sink gets a merge only if it upserts. Otherwise its rows are the same in any order, and records would wait for nothing.

## What the differential tests found

| Symptom | Fix |
| --- | --- |
| A window's results that met again in a union sorted by input within an epoch, and by hash across epochs | Such a union gets a merge, which sorts by hash first |
| A timer sorted before its operator's output for a result of the same time | Its position has the operator's index |
| With unordered input, a partition's records were reordered | See below |

The first merge restored the order of arrival within each worker. That is not enough before a `key_by`, since a partition's
records pass through all workers. Raising later records to the highest earlier position was rejected on paper: one fast
clock would hold everything for minutes. Readers now broadcast a `Disorder`, and every worker lowers the earlier records.

Two rules changed, because ticks need them. A result no longer fires a timer of its own time, so such a timer sees all
results of a window. No timer fires before the merge time less the largest `max_delay_s`.

## Results

Measured once on a busy 8-core machine, with both kinds of merge, 80 records/s, new files and a rescale: the 2,009 rows
of the live run equalled the replay's. Freshness was 1.1 to 2.4 s, before it counted held records. That run preceded `Disorder`.
The cost per record at high rates is not measured.

## Limits

- A source that is idle, or input that stops, releases the held records before the results that it withholds.
- A record that is far behind the others releases all held records in one epoch.

## Reverted: it broke P2

Commits e2c263b, 558f8ad and 77a7602 have this design. Two runs of the promise check were changed to pass through time merges, by an `on_timer` on
the pipeline's `update_user` and a relay with a timer before the ledger's join. Seeds 1010 and 1011 reported 6,068 and 9,740 violations of P2, and 34
and 28 of understated freshness. In the listed examples, branch 0 of `item-output` overtakes branch 1, probably because a merge holds only one of them.
Seed 1009, without merges, had no wrong output. The changed jobs were not run without the feature.

The revert also removes the other fixes of 558f8ad, which should return on their own: idle timeouts across rollbacks, windows that close early beside a
fast clock after a rollback, and a summary's transit delay in freshness.

[The second design](bugs/time-merge-flushes.md) followed, and was undone too.
