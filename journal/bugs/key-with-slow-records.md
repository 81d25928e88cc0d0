# A key with slow records keeps a job moving

- **Found by:** an independent check, r2e 4. It is no regression.
- **Symptom:** One key had 5% of the records and needed 0.62 slots. At constant traffic the job migrated about every 10 s, and its operator went 4, 6, 9, 14, 4, 7.
- **Cause:** A worker divides its busy time among key groups by their record counts. By reading, the overload therefore looks divisible, and each balancing leaves it somewhere.
- **Not fixed:** It needs the time of each key group, measured in the operators and used by balancing, the policy and the reservations. There was no time to build and retest that.
- **Test:** `test_key_group_with_most_of_the_busy_time_is_reported`, an expected failure. It shows the measurement, not the moves.
