# Deployments time out on a very slow store

- **Found by:** an independent check, r3e 3.
- **Symptom:** With 0.7 s added to each S3 request, every `rollback` failed, while the job stayed fresh.
- **Cause:** The controller's timeout of 4 s covers five or six sequential requests.
- **Fix:** None. The client's timeout follows from it, and a longer one would delay the failover to another controller.
- **Test:** An expected failure in `tests/known_issues/test_slow_store.py`
- **Cost:** None.
