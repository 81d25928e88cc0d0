# The API answered 500 with the oldest permitted libraries

- **Found by:** a review, which ran the tests with the lowest version of each dependency.
- **Symptom:** With aiohttp 3.10.0, a request without a token got 500 instead of 401. With msgspec 0.21, an extreme quota got 500 instead of 400.
- **Cause:** The lower bounds had never been tested. The differences inside the libraries were not traced.
- **Fix:** The package requires aiohttp 3.11 and msgspec 0.23, with which those tests pass.
- **Test:** `test_version_with_which_the_api_answers_500_is_excluded` in `tests/test_packaging.py`.
- **Cost:** None. The Kafka tests need a newer mock broker than confluent-kafka 2.6 has, so that bound had only short checks.
