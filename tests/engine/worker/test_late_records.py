import operator

import pytest

from streamscale import Job
from streamscale.cluster.coordinator.event_time.late_records import LateRecordTracker
from streamscale.protocol.worker import EpochDone
from tests.support.workers import ListSource


def test_share_of_late_records_is_measured_over_all_workers_and_decays(start_workers):
    records = []

    def build_job():
        job = Job("job", key_groups=8)
        events = job.source("events", ListSource({"events": records}))
        events.window("count", size_s=1, state=int, add=lambda count, _: count + 1, result=lambda _, count: count).sink(
            "out"
        )
        return job

    harness, tracker = start_workers(build_job), LateRecordTracker()
    harness.checkpoint(watermark_ms=5000)
    records += [(key, 0 if key < 30 else 9000, None) for key in range(100)]
    harness.checkpoint(watermark_ms=5000)
    for report in harness.get_events(EpochDone):
        tracker.add_report(report, span_s=0)
    assert tracker.get_late_shares() == {"count": pytest.approx(0.3)}
    tracker.add_report(EpochDone(1, 3), span_s=300)
    assert tracker.get_late_shares() == {}


def test_combined_window_counts_the_records_of_its_partial_states(start_workers):
    def build_job():
        job = Job("job", key_groups=8)
        events = job.source("events", ListSource({"events": [("hot", 9000, 1)] * 100}))
        functions = {"add": operator.add, "merge": operator.add, "result": lambda _, total: total}
        events.window("sum", size_s=1, state=int, combine=True, **functions).sink("out")
        return job

    harness = start_workers(build_job)
    harness.checkpoint(watermark_ms=5000)
    assert sum(report.window_inputs.get("sum", (0, 0))[0] for report in harness.get_events(EpochDone)) == 100
