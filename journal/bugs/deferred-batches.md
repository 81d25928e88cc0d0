# A batch that was renamed onto its name waited 5 s, and could be lost

- **Found by:** an independent check, r2c 3.
- **Symptom:** A producer replaced `batch.jsonl` every 4 s, beside an unrelated `batch-2.jsonl`. Every second batch was lost without a warning.
- **Cause:** [The wait for a mirror's rotated file](mirror-transfer-order.md) took any numbered sibling for a sign of a mirror, and deferred the file without opening it.
- **Fix:** The wait is undone. It only corrected an order, and until the rotated file arrives, a mirror's directory equals such a producer's.
- **Test:** `test_batches_that_are_renamed_onto_one_name_are_not_delayed`.
- **Cost:** A listing between two of a mirror's transfers again reads the newer generation first.
