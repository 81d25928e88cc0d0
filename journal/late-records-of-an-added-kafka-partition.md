# An added Kafka partition's first records can be late

- **Found by:** an independent check, t3b, find 8.
- **Symptom:** With `max_delay_s=1` and input in time order, eight added partitions caused 34 and 81 late dead letters in two runs. The default of 5 caused none.
- **Cause:** The topic's metadata is cached for 3 s, and discoveries are 1.5 s apart. A new partition holds the watermark only once it is discovered.
- **Fix:** None was built. Shorter intervals only narrow the gap. The watermark would have to stay at its value as of the last answered metadata request.
  That delays the windows of every Kafka job by up to 4.5 s, or needs a request in each epoch, and it needs a rule for requests that fail.
- **Test:** `test_watermark_does_not_pass_the_records_of_an_undiscovered_partition`, an expected failure.
