# A sink's move gave a part to both destinations

- **Found by:** a review, with random moves and failovers of two publishers. It was not shown on separate processes.
- **Symptom:** The old and the new database both had one part of the epoch in which the sink moved.
- **Cause:** A repetition published other workers' parts of the current epoch without a receipt, and the move came before their own.
- **Fix:** The repetition reports those receipts.
- **Open:** A worker can crash just before or just after the old destination's commit. The log is the same in both histories, and the new version cannot read
  that destination. Skipping the part loses it in the first, and publishing it repeats it in the second.
- **Test:** `test_move_directly_after_a_repetition_publishes_each_part_once`. `test_move_directly_after_a_crash_publishes_each_part_once` is an expected failure.
- **Cost:** A message for each such part.
