# An added Kafka partition's first records can be late

- **Found by:** an independent check, t3b, find 8.
- **Symptom:** With `max_delay_s=1` and input in time order, eight added partitions caused 34 and 81 late dead letters in two runs. The default of 5 caused none.
- **Cause:** The topic's metadata is cached for 3 s, and discoveries are 1.5 s apart. A new partition holds the watermark only once it is discovered.
- **Attempt:** An epoch moved the watermark only once a listing had begun after its polls, and waited up to 1 s for that listing. No record was then late,
  also through rescales, takeovers and hung replies.
- **Why it is undone:** An independent check, r4c 2, found that the wait makes ordinary jobs lag for good. With default settings, three sources and a round trip of 70 ms,
  the median delay was 10 to 16 s instead of 1.7 s. That is worse than dead letters after a rare event, under a setting that users can change.
- **Alternatives:** Shorter intervals only narrow the gap. Holding the watermark until the next periodic listing delays the windows of every Kafka job by up to 4.5 s.
- **Test:** `test_watermark_does_not_pass_the_records_of_an_undiscovered_partition`, an expected failure.
