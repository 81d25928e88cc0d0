# A slow Kafka controller delayed every poll

- **Found by:** an independent check, retest2 8.
- **Symptom:** With a round trip of 600 ms to a controller that led no partition, a job fell 46 s behind. Release 0.4 did not.
- **Cause:** The new check of the topic's ID waited for the controller in every poll, and backed off only after a timeout.
- **Fix:** The next check is due after ten times the wait.
- **Test:** `test_slow_reply_with_the_topic_id_does_not_delay_every_poll`.
- **Cost:** With a slow controller, a re-created topic is noticed as late as in 0.4, so its start can be read twice.
