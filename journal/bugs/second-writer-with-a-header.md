# A second writer's log took over the first one's partition

Found by an independent check, retest2 2. `worker-2.jsonl` started with both lines of `worker.jsonl`, so it counted as that file's
rotated version in a mirror, and its records got the default key "worker.jsonl".

Fix: a file of another series that was written in place (its change time equals its modification time) does not supersede a file of at most 8 KiB.

Test: `tests/engine/connectors/test_file_archives.py`. Cost: a mirror that writes `app.1.jsonl` in place without its time can repeat up to 8 KiB.
See also [mirrored-second-writer.md](mirrored-second-writer.md).
