# A sink's move gave a part to both destinations

- **Found by:** a review, with random moves and failovers of two publishers. It was not shown on separate processes.
- **Symptom:** The old and the new database both had one part of the epoch in which the sink moved.
- **Cause:** A repetition publishes other workers' parts of the current epoch without a receipt, and the move came before their own.
- **Fix:** Open, not attempted. A crash before a receipt leaves the same state, and the new version cannot read the old destination.
- **Test:** `test_move_directly_after_a_repetition_publishes_each_part_once`, an expected failure.
