# Window and timer results had another order in a replay: the third design

- **Found by:** a review (K5, K47), and reproduced by an independent check, eventtime K5 and N11.
- **Symptom:** An operator or sink that got results beside another stream, or timer results under a new key, differed from its replay in most rows.
- **Cause:** The coordinator advanced watermarks a pipeline latency after the records. In a backlog that is hours of event time.
- **Fix:** In such graphs the watermark travels with the epoch. Each reader broadcasts the lowest time that its series have reached at each merge time.
  A result sorts before the record with which the last series passes it, in that record's epoch. Other graphs, and operators below a source without `time`, are unchanged.
- **Test:** `tests/engine/worker/test_in_band_order.py` and `tests/cluster/coordinator/test_ceilings.py`.
- **Cost:** See below.

[Two](time-merge.md) [designs](bugs/time-merge-flushes.md) held records in the middle of the graph. This one holds and stores nothing:

| Earlier regression | Why it cannot recur |
| --- | --- |
| One branch overtook another | An epoch has one order, and no source record changes its position |
| A new version got old records, and a merge's backlog was sized as a burst | There is no merge |
| Windows stayed open beside an idle source | The coordinator still advances an operator that has an idle source or no input |
| A quiet partition throttled the source | It delays results, and no record waits for it |

Firing stays bounded. The coordinator gives each watermark a ceiling, and the sources stop before the record that would exceed one.
The watermark never exceeds what the rules for fast clocks, jumps and new partitions allow. Workers report it, and hand it over in a rescale.

## What the random graphs found

| Symptom | Fix |
| --- | --- |
| A record from a reader's second poll could pass a ceiling | Readers agree on the stop after that poll |
| After a rollback, results fired before the records that precede them | A restored source watermark includes the next unread record, so it no longer advances these operators |
| After a silent partition, a window passed the timers above it, and their results were late | All operators stop at the first step that exceeds any ceiling, which need not be the last |
| A pause of the input during a start or a restart changed the order | The next record counts as an unconfirmed jump, so it now waits like one in the backlog |

## Cost

Each figure is one run on a busy 32-core machine.

| Case | Before | After |
| --- | --- | --- |
| Six backlogs of a million records, with windows or timers | 13 to 28 s | 13 to 21 s |
| Delay of records beside a window whose results take 2 s to fire | 1.2 s | 3.3 s |
| Highest freshness of that job | 3.2 s | 3.6 s |
| Subtasks and highest freshness of a window whose results take 8 s in one subtask | 4, 4.9 s | 6, 6.5 s |
| The same for 7 s of timers that a quiet partition releases every 25 s | 4, 5.1 s | 4, 6.8 s |

- The related sources pause while results fire over several epochs, so all their branches wait.
- Until 10 s after [a replay](bugs/jump-wait-in-a-recovery.md), the sources pause before an unconfirmed jump.
- A record that is more than `max_delay_s` out of order is late one epoch sooner.
- Each epoch has one more exchange among the readers, and one message from each reader to each worker of these operators. No wide job was measured.

## What remains

Idle timeouts, and the limits for fast clocks, follow the clock, which the input does not record. A partition that is silent for 31 s and one whose
records are only 31 s apart give the same replay, but different live watermarks. Equal results would need records to wait for a silent partition, or windows to
close at a fast clock and lose records. The engine does neither, so there a result can have another position.
