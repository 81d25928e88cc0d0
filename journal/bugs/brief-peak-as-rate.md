# One producer's batch became the arrival rate

**Found by** a review, in simulation.

**Symptom.** Half of the input came steadily, and half in a batch every 10 s. After four minutes, a group with a load of 7 slots got 67 subtasks.

**Cause.** The batches raised the measured noise until one was no outlier. A line through four samples then ended at nine times the steady rate.

**Fix.** A line is not used if its rate rests on one short sample.

**Test.** `test_batches_of_one_producer_beside_steady_ones_are_not_the_rate`.

**Cost.** The surplus subtasks had drained the batches. The job now has 6 to 12, and was up to 16 s of its mean rate behind, instead of 4.

[Recurring batches](batches-beside-steady-input.md) now count with their mean rate.
