# A sidecar file delayed the later files of its series

A lead of an independent check, retest2. `.app-2024-01-30.jsonl.offset` has the form of rsync's temporary names, so later files
waited for as long as it changed at least every 5 s.

Fix: a suffix of six lowercase letters is not taken for rsync's.

Test: `tests/engine/connectors/test_file_archives.py`. Cost: 0.5% of rsync's random names are not recognized.
