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
