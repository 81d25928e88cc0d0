# A fault during an outage made timely records late

- **Found by:** a review (K1), and reproduced by an independent check, eventtime K1.
- **Symptom:** With one producer 60 s ahead, a kill, a resubmission or a live rescale during an outage made 28 to 30 of 30
  buffered records late.
- **Cause:** Each worker kept the time of its last read in memory, and a new one took its own start. The fast producer then
  seemed to have continued after the others, which an outage does not wait for.
- **Fix:** Each series stores the delay of its last record (`SeriesActivity`), and a lead of its clock is subtracted from its
  end. A read changes that delay only as far as the polls prove, so records that are read late, after a stop, do not hide the
  lead.
- **Test:** `test_producer_whose_clock_is_ahead_makes_no_partition_idle_during_an_outage` and the test after it in
  `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** About 10 bytes in each partition state. The lead of a clock is unknown if the job has never read that series
  live.
