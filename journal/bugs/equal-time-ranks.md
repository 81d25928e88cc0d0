# A later record overtook many records of one time

- **Found by:** an independent check, eventtime N18.
- **Symptom:** After 140,000 prices with one time, an order 1 ms later saw no price.
- **Cause:** The rank among equal times had 17 bits of a packed merge key, and overflowed into the time.
- **Fix:** A merge key is a pair of a time and a rank. A rank that does not fit a record's position gets a path level. The stored form is unchanged.
- **Test:** `test_many_records_of_one_time_alternate_and_precede_later_records` in `tests/engine/worker/test_total_order.py`.
- **Cost:** 8 bytes per record in the epochs that have such ranks.
