# Epoch admission as the only backpressure

## Problem

The coordinator starts every epoch and gives it a record limit. Under backlog the busiest worker must stay fully busy,
yet a checkpoint or a switch must not wait behind a long queue. The coordinator knows only each epoch's largest record
count and largest work time.

## Options

Simulated with `tests/cluster/coordinator/pipeline_model.py`: four equal stages, 100 µs per record, an endless backlog.
Each cell is the fraction of the capacity used for records, and the longest epoch latency.

| Design | Fixed cost 1 ms per epoch | 100 ms | 400 ms |
| --- | --- | --- | --- |
| A timer starts epochs of 1.25 epoch lengths of work; a window bounds them | 0.99, 2.2 s | 0.36, 2.2 s | 0.00, 5.6 s |
| Completions start epochs of 0.9 epoch lengths | 0.99, 0.8 s | 0.11, 0.8 s | 0.00, 5.6 s |
| The same, with the limit alternating between 0.7 and 1.1 to measure the fixed cost (chosen) | 0.99, 0.8 s | 0.68, 2.2 s | 0.68, 8.9 s |

The first design always fills its window, so it has the window's latency. Letting completions start epochs also means
that a wrong rate estimate changes only the size of epochs, not the utilization.

Both collapse when a call costs about an epoch length regardless of its size, such as a slow request per batch: the
epoch is too long, so the limit shrinks, which does not shorten the epoch. The minimum of recent work times cannot
estimate that cost, because under steady backlog it is the target itself. Two consecutive epochs of different sizes
can. Epochs are lengthened until the fixed cost is 30% of them.

A median of recent rates was rejected without a run. It would ignore a window's burst, but also a slow sink's
publishing time, which arrives once per checkpoint.

## What failed

- **A window of depth + 1 s of epochs, with up to two epoch lengths of work in each.** A 12-stage job at utilization
  0.8 stayed at 2.5 s of latency instead of 1.0 s (simulated). One large epoch took longer to cross the pipeline than
  the window lasted; admission stopped; the gap produced the next large epoch. The window now covers the transit of the
  largest epoch, which holds 1.5 epoch lengths.
- **A full-size first epoch after a rollback.** In `faults.toml` the first checkpoint came 0.8 to 1.4 s after the loss
  was detected (measured, three node faults, on a heavily shared 32-core machine). That epoch now holds a tenth of an
  epoch length, and the checkpoint after it comes within half an interval.
- **Sizing a backlogged epoch by the current epoch length.** A new coordinator starts with 1 s epochs, so its first
  catch-up epochs could take 1 s in every stage. Freshness peaked at 8.6 s although no commit gap exceeded 4.6 s
  (measured, same run). The limit now follows the epoch length of a fully utilized job.
