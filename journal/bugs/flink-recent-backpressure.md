# An old Flink job was advised to scale down under backpressure

A lead of an independent check, interfaces, which the test confirmed for a source without `pendingRecords`.

Cause: backpressure was measured over the whole uptime. Fix: recent backpressure counts too.

Test: `test_old_job_without_a_backlog_metric_gets_no_scale_down_advice_under_new_backpressure` in `tests/flink/test_job.py`. Cost: none.
