# A trial as a new user

## Method

New jobs and inputs, written from the manual, ran through the CLI on `streamscale up` on a busy 8-core machine. Plain Python
computed the expected output. Each figure is from one run. Some cases were chosen after reading the source.

## What held

| Trial | Result |
| --- | --- |
| Eight operators that mutate state in place (dataclasses, sets, `Counter`, `defaultdict`, `OrderedDict`, a heap, a `bytearray`), with failing calls, 6 rescales, 2 kills and a restart | 58,376 outputs, none wrong; 1,624 of 1,624 dead letters |
| A store of `a741d73` with a savepoint, timers and windows: continued, rolled back to that savepoint, upgraded, restored from a backup with a file sink, then run without its metadata | No wrong value, and the expected record counts |
| The README's job and the example of `b37c352`, started there and continued | Both PostgreSQL tables equal those of a replay |
| Windows with 5% fast clocks, fast bursts, a fast partition, a sparse source, and staggered outages with a deployment during them | No late record and no wrong window, live or replayed |
| A join with a sparse source, cascaded windows, session and periodic timers | The replay equals the live run |
| Records of 30 MB, 1.5 M records from one input, async timeouts | The expected counts |
| 51 variants of a traffic file, and 29 of JSON Lines input (through the readers, not the CLI) | No misread; each rejection names its cause |

## What failed

| Fault | Fix |
| --- | --- |
| 7 of 17 kinds of rotation lost records without a message in `status`. With logrotate's `create` and `compress`, 100 of 160 were lost | Five are now read, and one is reported. A file that is written and moved away while the job is stopped leaves no trace |
| `rollback` after a rename with `--drop-state` started the old operator empty, and printed "State and offsets are kept" | It needs `--state` or `--drop-state` |
| A key that came from a dictionary, a class, a pattern or a shipped module changed without a refusal | The signature follows the members that the code names |
| A dead letter had the record as the failed function had left it | The batch is pickled first: 0.2 µs per record of five fields, only with `on_error="dead_letter"` |
| `key_by("field")` stopped a job with `on_error="dead_letter"`, and `status` blamed the source | It follows the receiver's `on_error`, and names it |
| A generator function as a predicate kept every record | An error |
| Flink report: a traffic column of 58 minutes was counted, a 20:00 peak read as "6 h", the target was not stated, and the peak was today's allocation | Each corrected |
| A peak of 35 s gave a saving of −189%, because it counts as an incident | The tutorial's peak now lasts two minutes, and gives 25% |

## Rotated files

A compressed generation was found only through an unfinished predecessor, and an empty file is no partition. So nothing led
to later generations if the job stopped just after a rotation.

| Option | Outcome |
| --- | --- |
| Read archives that are newer than the series' first file | Not built. That file can be old, or not exist |
| Read those that are newer than the job, and whose first 4 KiB match no proof | Chosen. A gzip header's time takes precedence, so a copy of the directory does not read old `.gz` files |

The first version proposed an archive twice if another worker became its owner. Afterwards three series, rotated and compressed
every 0.3 to 5 s, gave 10,805 records once and in order, through 18 rescale requests, 4 kills, a stop and an upgrade. That run showed
one false warning for `copytruncate`, which is fixed.

## Window and timer results beside other records

An operator that merged a stream with its own window counts differed in 2,084 of 2,505 rows between a live run and its replay.
A running total of re-keyed timer results differed in 69 of 145.

| Option | Outcome |
| --- | --- |
| Always hold such an operator's records until the watermark | Not built. It adds `max_delay_s`, the whole default freshness target, to existing jobs |
| Cut the sources at the watermark | Not built. Records would wait for every large window |
| `sort_by_time`, and a warning from `submit` | Chosen. 0 of 2,395 and 0 of 140 rows differ. Without it they still do |

## Left

- A key's field can get new values from an earlier `map` without a refusal. Detecting that would refuse every change of that function.
- A generation that is written and compressed with zstd while the job is stopped is not noticed.
- A copy of an input directory that resets modification times makes old `.bz2`, `.xz` and uncompressed generations look new.
- `sort_by_time` keeps a key's waiting records as pickles in one value. It was not timed with a hot key.
