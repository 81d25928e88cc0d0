# Batches beside steady input were missing from the rate

- **Found by:** a review, in simulation.
- **Symptom:** With 80% of the input in a batch every 10 or 30 s, a real job that needs 9 subtasks stayed at 6, and 41 s late. A modelled one fell 308 s behind.
- **Cause:** The trend [ignores brief peaks](brief-peak-as-rate.md), and a backlog gets at most three times the size for the remaining rate.
- **Fix:** From the third peak of under 2.5 s, each within 12 minutes of the last, `BatchFilter` replaces them with their mean rate. The real jobs now catch up, and are sized for 9.
  The stall filter still compares with the steady rate: with the total, a steady share of 1% was a stall at random, and the rate was up to ten times too high.
- **Tests:** `tests/autoscaler/test_batches.py`.
- **Cost:** Batches count until three intervals after their end. As with batches alone, a job that is sized for the mean can be late after each, and undo a scale-down.
  Batches at random times can still coincide, and then count as a step.
