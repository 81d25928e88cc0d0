"""The load of a key group whose records are few and slow."""

import time

import pytest

from streamscale import Job
from streamscale.engine.worker import meter, runtime
from streamscale.protocol.worker import MetricsReport
from tests.support.workers import ListSource


@pytest.mark.xfail(reason="A key with slow records keeps a job moving", raises=AssertionError, strict=True)
def test_key_group_with_most_of_the_busy_time_is_reported(start_workers, monkeypatch):
    def process_record(record, context):
        if record["value"] == 0:
            time.sleep(0.1)
        yield record

    def build_job():
        job = Job("job", key_groups=1024)
        records = [(key, 0, {"value": key}) for key in list(range(20)) * 5]
        events = job.source("events", ListSource({"p": records}, read_count=20))
        events.process("work", process_record, state=int).sink("output")
        return job

    monkeypatch.setattr(runtime, "_METRICS_INTERVAL_S", 0.05)
    monkeypatch.setattr(meter, "_BUSY_WINDOW_REPORT_COUNT", None)
    harness = start_workers(build_job, parallelism=1)
    for _ in range(10):
        harness.checkpoint()

    def list_metrics():
        reports = [report.operators for report in harness.get_events(MetricsReport)]
        return [each["work"] for each in reports if each["output"].records_in == 100 and each["work"].busy_s > 0.2]

    harness.run_until(list_metrics)
    metrics = list_metrics()[0]
    assert metrics.max_key_group_busy_fraction > metrics.max_busy_fraction / 2
