# The baseline

The tag `baseline` is commit `48dbeaf06e5bef89c3e1de380d352b93493f4db2`: the first one on which the main job was
measured from start to finish. It rescales by stopping the job and restoring it from a checkpoint.

Measured once with `streamscale bench scenarios/day.toml`, on an 8-core machine shared with other work:

| Figure | Value |
| --- | --- |
| Violations | 0, over 6,171,809 events |
| Machine saving | 44.0% (ideal 47.6%) at a utilization of 66% |
| Freshness | within 5 s for 99.69% of the time; p99 4.18 s, maximum 5.91 s |
| Rescales | 11, and 1 migration; each reloads all 624 MB of state |
| Longest pause | 3.58 s |

## A saving above the ideal is a warning

The run before it, on uncommitted code, saved 51.8%, more than the ideal, and was within 5 s for only 89.2% of
the time. The controller counted each completed rescale as a failed one, so its back-off grew to 60 s and the
morning's scale-ups came late. Read the saving only together with the freshness.

## Comparison on a new curve

`streamscale bench scenarios/two-peaks.toml` plays a day in three minutes, twice as fast as `day.toml`, with a curve and
seed that nothing was tuned on. Its ideal saving is 53%. Measured on a 32-core machine with a directory store; no run had
a violation. CPU time is that of the whole machine, the checker included.

| Commit | Run | Saving | Within 5 s | Maximum freshness | Longest pause | State moved | CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | alternating, 1 | 45.6% | 100% | 3.8 s | 0.48 s | 17.4 GB | 547 s |
| `55807b1` | alternating, 2 | 24.8% | 100% | 2.3 s | 0.38 s | 4.6 GB | 431 s |
| `baseline` | alternating, 3 | 45.3% | 100% | 4.2 s | 0.48 s | 19.9 GB | 531 s |
| `55807b1` | alternating, 4 | 43.6% | 99.97% | 5.0 s | 0.48 s | 5.7 GB | 446 s |
| `baseline` | alternating, 5 | 46.1% | 100% | 3.9 s | 0.52 s | 18.7 GB | 526 s |
| `55807b1` | alternating, 6 | 40.0% | 100% | 4.6 s | 0.54 s | 5.9 GB | 410 s |
| `6f086d3` | three at once | 46.3, 23.7, 24.7% | | 8.8, 5.5, 4.5 s | | | 450 s each |
| `c5e8e03` | three at once | 48.2, 48.6, 46.7% | 99.4, 98.4, 100% | 5.6, 5.8, 3.6 s | 0.72, 0.63, 0.46 s | 6.7, 6.8, 7.2 GB | 472 s each |

The newer code saved less than the baseline. The run starts sized for the peak on a rising curve, so its first
scale-down is soon undone. The damping meant for periodic bursts took that as a burst, counted it again when a second
group grew, and delayed every later scale-down by about 18 or 54 s. `c5e8e03` counts a scale-down once and exempts the
correction of the initial size. That fix was made on this scenario, so its row is no longer an untuned result.

Open after that comparison:

- A live rescale takes up to 6 s from decision to completion here, and a restart 2.6 s. On a curve that doubles in 15 s
  the scale-up comes late, so freshness is worse than the baseline's. With 1.2 GB of state in the page cache and idle
  cores, a restart pauses no longer than a live rescale of an overloaded job.
- One `6f086d3` run took a short dip in throughput after a scale-up for an external limit, and undid the scale-up. That
  is the 8.8 s.

## A third curve

Both were then fixed (`wide-rescale.md`, `external-limits.md`), with `two-peaks` among the tuning scenarios. So the next
comparison used `scenarios/three-peaks.toml`, whose curve and seed had never been run. Its ideal saving is 48%. These are
all of its runs, measured in this order on a 32-core machine; none had a violation.

| Commit | Saving | Within 5 s | Maximum freshness | Rescales | Longest pause | Longest rescale | State moved | CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 42.7% | 97.4% | 5.9 s | 11 | 1.27 s | 3.2 s | 13.7 GB | 551 s |
| `0a4ef39` | 45.5% | 100% | 2.0 s | 16 | 0.23 s | 2.0 s | 4.3 GB | 374 s |
| `baseline` | 42.3% | 100% | 3.7 s | 11 | 0.36 s | 2.6 s | 13.7 GB | 515 s |
| `0a4ef39` | 46.2% | 100% | 2.6 s | 18 | 0.14 s | 2.8 s | 5.0 GB | 395 s |
| `baseline` | 42.2% | 100% | 3.2 s | 11 | 1.21 s | 2.2 s | 13.7 GB | 504 s |
| `0a4ef39` | 45.7% | 100% | 1.5 s | 16 | 0.08 s | 1.9 s | 4.5 GB | 382 s |

The first baseline run waited 135 s for the host's CPUs, against 1 to 37 s for the others, which may explain its freshness.

The comparison was repeated after the changes to pacing, compaction and prefetch, none of which was tuned on this
scenario. Again no run had a violation.

| Commit | Saving | Within 5 s | Maximum freshness | Rescales | Longest pause | Longest rescale | State moved | CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 42.1% | 100% | 4.6 s | 12 | 0.48 s | 2.2 s | 14.9 GB | 536 s |
| `4174dba` | 46.4% | 100% | 2.3 s | 16 | 0.11 s | 2.3 s | 4.5 GB | 373 s |
| `baseline` | 42.2% | 100% | 3.2 s | 12 | 0.40 s | 2.1 s | 14.9 GB | 524 s |
| `4174dba` | 45.3% | 100% | 1.8 s | 19 | 0.18 s | 1.8 s | 5.0 GB | 394 s |
| `baseline` | 42.1% | 100% | 4.1 s | 11 | 0.63 s | 2.5 s | 13.7 GB | 501 s |
| `4174dba` | 46.1% | 100% | 2.1 s | 16 | 0.21 s | 2.1 s | 4.2 GB | 357 s |

## A fourth curve

`scenarios/commuter.toml` was written after the source was frozen at 1750eac. `docs/results.md` has all twelve runs of 48dbeaf, b37c352,
a741d73 and that commit. They ran on three 8-core VMs, because the one 32-core machine ran the deep scenarios; the job's operators mostly
wait. On this smooth day the round gains nothing over a741d73: its gains are on incidents and real jobs.
