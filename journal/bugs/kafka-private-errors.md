# A Kafka error's text was not private

- **Found by:** a review.
- **Symptom:** The text of a topic's metadata error was visible with the viewer token.
- **Cause:** It was copied into a message without an exception as its cause.
- **Fix:** It is marked as private.
- **Test:** `test_error_text_of_the_client_is_private` in `tests/engine/connectors/test_kafka.py`.
- **Cost:** None.
