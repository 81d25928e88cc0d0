# Rare slow calls made a job oscillate again

- **Found by:** a review; a regression of [single-backlog-hold.md](single-backlog-hold.md).
- **Symptom:** At constant traffic, 7 of 12 simulated seeds had 3 to 9 reversals in 400 s, instead of 2. An expected failure hid it.
- **Cause:** Any backlog excused an undone scale-down until it recurred, but only one above the freshness target could count as recurring.
- **Fix:** Only a backlog above the target is excused. All 12 seeds are back at their earlier counts.
- **Test:** `test_backlogs_of_rare_slow_calls_undo_only_one_scale_down`
- **Cost:** A stall too short to make a job late can start a hold.
