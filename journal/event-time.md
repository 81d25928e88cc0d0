# A replay equals the live run

## Problem

At `a741d73` each worker merged only its own partitions of one source, and timers fired after an epoch's records. In a
replay, a deduplication emitted 1 record of 6, and an enrichment was wrong in 40% of its rows. One record from a fast clock
moved the watermark, and after an outage the first collector to resume made the others' buffers late.

Options marked "not built" were rejected on paper.

## One cut for related sources

| Option | Outcome |
| --- | --- |
| The coordinator sends a time limit from earlier reports | Not built. Reports are a pipeline old, so a burst forces a choice between the record limit and the order |
| Readers read ahead, and exchange the last position that fits their limit | Chosen. It is exact, costs one hop, and uses the relays of wide edges. Sources without event times skip it |

Polls are not simultaneous, so a reader can miss a record that precedes one that a later poll saw. Each reader polls again
after the exchange, and takes what precedes the agreed end.

Equal times could not stay in partition order: with times in whole seconds and slow records, one worker at a time would
read. They now alternate by their rank in their series. With 4,000 records per timestamp, 76 s of sleeps drained in 25 s on
four workers (measured once, including the start).

A live run with a rotation every 4 s failed 3 of 3 times. When the second poll found an old file finished, the reader dropped
what it had proposed for that series. My first guess, a race in discovery, was wrong. After the fix it passed 4 of 4.
That race did exist: a file that was created between one worker's listing and another's poll was read an epoch late, and 169
rows of a join were wrong. Readers now list again and exchange a confirmation, but only if the cut ends after what one of
them had seen before its listing. A backlog, a single reader and Kafka skip it. Cutting at that earlier position instead
would delay records by an epoch beside every sparse source; it was not built.

## Timers

A record's watermark is its merge time less `max_delay_s`. Its key's timers up to that fire before it, and directly after
it. The property test showed the need for the second part: a timer that a window's result set at its own time sorted
before that result's output.

| Problem | Option | Outcome |
| --- | --- | --- |
| An empty partition holds the watermark, but equality needs the timer to fire | Always fire | Not built. It splits sessions whenever a partition lags |
| | Bound by the watermark | Not built. A live run would differ from its replay |
| | Bound only by partitions that were seen to deliver late, or are silent after an outage | Chosen. Ordered input never triggers it. The first stall of a single partition is indistinguishable from silence |
| Records overtake the results of windows, and of other keys' timers | Send the watermark with the cut, and stop the cut while a firing is spread over epochs | Not built. Records would wait for every large window |
| | Derive from the graph where no earlier result can follow, and fire early only there | Chosen. Other operators keep the old behaviour, and still differ in a replay unless they use timers |

An `on_timer` that only clears state is common, and must not disable this for everything below it. Its bytecode shows that it emits nothing.

## Fast clocks

| Test for a record that is ahead | Outcome |
| --- | --- |
| The median of 15 successors | Not built. With 10% of fast clocks it accepts one in 30,000 (calculated), and one is enough |
| The median of 255 successors | Not built. In a sparse partition most of them are later than the outlier |
| Medians of medians over 3, 9, 27, 81 and 243 records | Chosen. About 25 vector operations, and none for sorted times |

The last records have no successors. Waiting for some would delay every window, so only a jump that outruns both the clock
and the usual step waits, for a majority of the last 10 s. A first version included the jump in the usual step, and
accepted an outlier that was the first record after a restart.

## Outages

Restarting all idle timeouts whenever input resumes would keep a dead partition active beside a sparse one. Instead, the
longest common silence is subtracted once. The coordinator turns that into one epoch number, before which input is idle.

Wrong guess: partitions that end within the idle timeout of each other have stopped together. On a fleet of real jobs, a
catalog whose last record was 10 s before the end then kept 21 and 27 of 156,000 joined rows from firing. During a long
silence the watermark now passes inputs that end over 5 s earlier, and they hold it again once input resumes.

## Cost

Instructions per JSON record in one worker with a per-record count, before and after commit `c693554`. Measured with
Cachegrind on the cases of `benchmarks/event_time_cpu.py`, at 80,000 records. The question for a second, idle machine was the
CPU time, but repeats differed by up to 2 times on both machines.

| Case | Before | After | Change |
| --- | --- | --- | --- |
| Replay, 1 partition | 21,155 | 21,663 | +2.4% |
| Replay, 8 partitions | 22,209 | 22,602 | +1.8% |
| The same, up to 3 s out of order | 23,452 | 23,982 | +2.3% |
| Replay, 8 partitions, with timers | 23,434 | 24,771 | +5.7% |
| Live, 2,000 records per epoch, 1 partition | 26,351 | 27,062 | +2.7% |
| The same, 8 partitions | 28,370 | 30,020 | +5.8% |
| The same, 64 partitions | 41,666 | 51,369 | +23% |

The last row is a fixed 300,000 instructions per partition and epoch: the second poll, and NumPy calls on short arrays.
One array for all series would remove much of it.

## Rollbacks

Seed 1009 of the promise check lacked 1,367 window and timer entries, all of the last 3 s of events. Another coordinator
had taken the job 0.7 s before the final events were read, and the job was cancelled 8.8 s after that. A restored series
confirmed no jump for 10 s, so they were delayed and not lost.

| What an attempt forgot | Effect | Now stored |
| --- | --- | --- |
| When a series' last records were read | A pause was a jump | Four samples of the last 242 records. A jump must also lead the clock by more than any of them |
| When each partition last had input | Idle timeouts started again, so windows closed up to 30 s late | The epochs, with ages relative to the checkpoint. Downtime counts in no timeout |
| When the source last had input | During an outage, a fast clock made the other partitions idle | The delay of the last record |

The last was found by running the tests of idleness with a rollback every 7 s.

The question for dedicated machines: do the confirmation of cuts and the [time merges](time-merge.md) hold under the promise check's faults?
