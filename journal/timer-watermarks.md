# Only the watermark fires a timer

## Problem

A record fired its key's timers by its own time less `max_delay_s`, unless the source had classified another partition as lagging.
The first stall of a partition [cannot be told from silence](bugs/stall-or-silence.md), so a stall of 14 s split the manual's session example in two,
without a warning. The classification of stalls, flushes and stalled appends had grown with each report.

## Options

| Option | Outcome |
| --- | --- |
| Limit each record's time by the lowest time that the active partitions have read ahead | Not built. It is the smallest change, but a replay has read further than a live run, so the two would differ beside any sparse partition |
| Fire timers only after an epoch's records, by the coordinator's watermark | Not built. Output would depend on epoch boundaries, as it did [at first](event-time.md) |
| Give every timer operator an [in-band watermark](in-band-watermarks.md) | Chosen. It is the minimum over the active partitions at each merge time, which ordered input alone determines |

The demand that was dropped: that a live run equals its replay beside a silent partition. Timers there are up to `idle_timeout_s` late, like windows.

## Effects

- Removed: the classification of stalls and flushes, each record's reached time, the bytecode test for timers without results, and the rollback that
  held a record behind too many due timers. The ceilings of in-band watermarks already bound that.
- `sort_by_time` releases records in one order for all keys, so a new key after it is in order too.
- Below a source without `time`, a window's results no longer fire timers; the watermark fires them after the epoch's records.
- Each timer operator now costs one broadcast per reader and epoch. No wide job with timers was measured.
  A replay of 1.5 million records with session timers, on 2 readers and 4 subtasks, took 10.9, 10.2 and 9.2 s before, and 10.2, 11.5 and 7.3 s after
  (measured alternately, on 5 cores of a busy machine).

## Idle timeouts at the end of the input

After all input had been silent for the idle timeout, the watermark passed each partition that ended over 5 s before the latest, unless it was seen to lag.
A lag that began during a stop was not seen, and its buffered records were late.

| Option | Outcome |
| --- | --- |
| Never pass a partition while all are silent | Not built. It needs no detection of lags, but a replay of finite input would emit nothing after the end of its shortest file |
| Pass it once another is `idle_timeout_s` of event time ahead | Chosen. In-band watermarks already use that bound. The last windows beside a partition that ends 5 to 30 s early now stay open |

The detection of steady lags stays, for those that exceed the timeout.
