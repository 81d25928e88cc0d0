# Rejected records counted as demand

**Found by** an independent check, scaling 10.

**Symptom.** With 50 valid and 200 malformed records/s, the next operator had a demand of 250/s, and 4 subtasks for a load of 0.5 slots.

**Cause.** A source's arrivals included the records that it rejected, but the input of its output ratio did not.

**Fix.** Rejected records count as the source's input.

**Test.** `test_records_that_the_source_rejects_are_no_demand_of_later_operators`.

**Cost.** None.
