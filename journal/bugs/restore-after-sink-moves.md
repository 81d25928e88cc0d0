# A restored database got another database's output

- **Found by:** a review.
- **Symptom:** A sink moved from database A to B and back. After A was restored, it got B's output too. If A had lost all cursors, it lacked its output from before the move.
- **Cause:** The receipt had only the epoch of the last move, and a repetition covered every later epoch.
- **Fix:** The receipt lists each move, with the latest cursor that the destination had then. That links a destination's periods without comparing addresses.
  An epoch that two destinations share is divided by part. A database restored from another's backup still gets everything after it.
- **Test:** `tests/engine/connectors/test_postgres_moves.py`.
- **Cost:** A few bytes per move in each logged receipt. Only the last 32 moves are kept.
