# Equal times made a replay differ from the live run

- **Found by:** an independent check, eventtime N13.
- **Symptom:** After `sort_by_time`, 136 of 150 timer results with equal times had another order in the replay.
- **Cause:** It kept the order of arrival, which depends on whether a record or the watermark fired each timer.
- **Fix:** Results carry their operator and firing order to such a sort. At one time, it emits source records first, and then
  results by those two values. They follow the held pickle, so the state's type is unchanged.
- **Test:** `test_sort_by_time_gives_results_of_one_time_the_firing_order` in `tests/engine/worker/test_total_order.py`.
- **Cost:** 16 bytes per record on the way, and 11 per held result.

## Equal times in different partitions, without a sort: no fix is possible

Let partitions A and B each get one record of a key with the same time. In one live run A's arrives first, in another B's.
Records never wait for an empty partition, so each run commits its first record before the other exists: AB and BA. Both
leave the same input, whose replay has one order, and therefore differs from one of the runs. Only waiting for every
partition avoids that, which is what `sort_by_time` does.
