import itertools
from types import SimpleNamespace

import numpy as np

from streamscale import Job
from streamscale.engine.worker import meter, runtime
from streamscale.protocol.worker import MetricsReport
from streamscale.thread_times import BusyClock
from tests.support.workers import ListSource


def test_only_key_groups_with_several_records_count_as_large(start_workers, monkeypatch):
    def build_job():
        job = Job("job", key_groups=1024)
        records = [(key, 0, {"value": key}) for key in [1, 2, 3] * 30 + [4, 5]]
        events = job.source("events", ListSource({"p": records}, read_count=len(records)))
        events.process_batches("work", lambda batch, state: batch, state={"count": np.int64}).sink("output")
        return job

    monkeypatch.setattr(runtime, "_METRICS_INTERVAL_S", 0.05)
    monkeypatch.setattr(meter, "LARGE_KEY_GROUP_SLOTS", 1e-9)
    monkeypatch.setattr(meter, "_RECENT_COUNT_DECAY", 1.0)
    monkeypatch.setattr(meter, "_BUSY_WINDOW_REPORT_COUNT", None)
    # On a busy machine, the real clock can measure a short task as 0 s.
    times = (SimpleNamespace(busy_s=index * 1e-4, cpu_s=0.0, core_wait_s=0.0) for index in itertools.count())
    monkeypatch.setattr(BusyClock, "read_times", lambda _: next(times))
    harness = start_workers(build_job, parallelism=1)
    for _ in range(10):
        harness.checkpoint()

    def list_metrics():
        reports = [report.operators for report in harness.get_events(MetricsReport)]
        # A report from within a task has its records, but not yet its busy time.
        return [each["work"] for each in reports if each["output"].records_in == 92 and each["work"].busy_s]

    harness.run_until(list_metrics)
    metrics = list_metrics()[0]
    assert metrics.large_key_group_count == 3
    assert metrics.large_key_group_slots > 2.9 * metrics.max_key_group_busy_fraction
