# `flink --report` overstated the saving

Found by an independent check, interfaces 6: it reported 6.0 saved slots instead of 2.3, without a warning.

Causes: history was measured from the first sample to the last, and a source that was idle during the observation was replayed at rate 0.
Fix: gaps are subtracted. Idle sources are queried, and a job with such past traffic is listed as not replayed, because its costs are unknown.

Test: `tests/flink/test_report_history.py`. Cost: such a job has no prediction until the report is repeated while the source has traffic.
