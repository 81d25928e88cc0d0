# Common file names were read in the wrong order

Found by an independent check, files 11.

| Names | Cause | Fix |
| --- | --- | --- |
| `app.jsonl.2024-01-31.24` preceded `.22` | Counters from 10 to 23 were parsed as hours | A date is cut to the shortest that another name of the series has, and modification times decide the rest |
| Times with a fraction, and months, were interleaved | They were no dates, so each file was a series | They are dates, as are zones |
| `NAME` was read after `NAME.1` and `NAME.2` | A name without a suffix was always last | It is first if it is new and the oldest, and the counters rise with time |
| Missed generations such as `app.2.jsonl` were interleaved (that check's soak run) | The first worker discovered them, which saw no rename if the known file was copied or compressed | The owner of `app.jsonl` discovers them |

Test: `tests/engine/connectors/test_file_order.py`. Cost: such dated files are now one series, which one worker reads. Partition names are unchanged.

An independent check (retest2 4) found that times with offsets were compared as text. They are now compared in UTC.
The same check (retest2 3) found that IDs such as `store-201001` became one series, and lost records as late. A month now needs a separator.
