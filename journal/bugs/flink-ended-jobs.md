# An ended Flink job was treated as a running one

- **Found by:** an independent check, s2-connectors 10.
- **Symptom:** `rescale` of a cancelled job was accepted, and restarted the next deployment of its name. A failed job became
  `unknown` after 120 s. A paused job's autoscaling read "on" once it had ended.
- **Cause:** The controller checked for the end in one place, and only for `cancelled`. The final report had a default mode.
- **Fix:** `ExternalJob.has_ended` covers both states. It refuses a rescale and ends the report timeout. The mode is kept.
- **Test:** `tests/cluster/controller/test_http_server.py -k external_job`, and
  `tests/flink/test_publishing.py::test_ended_job_stays_paused`.
- **Cost:** None.
