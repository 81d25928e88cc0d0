# The promise check counted expired output as lost

- **Found by:** a review of the promise check, seeds 1009 and 1011.
- **Symptom:** 70,087 records of a job with a retention of 60 s were reported lost, although its reader had printed them all.
- **Cause:** The reader that restarted after a restore was overtaken by the retention, and said so. The check took its next line for a replacement of all later ones.
- **Fix:** It passes over old lines up to the epoch that the reader reported, and checks that each was older than the retention. An unreported gap, or a record that no reader printed, is still lost.
- **Test:** `tests/benchmarks/test_follower.py`
- **Cost:** None.
