from unittest import mock

import numpy as np
import pytest

from streamscale.api.context import JobContext
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.scenario.bench.resources import sum_busy_time
from streamscale.scenario.synthetic.clock import RunClock
from streamscale.scenario.synthetic.definition import RunParameters
from streamscale.scenario.synthetic.metrics import BUSY_LOG_ENTRY, BUSY_LOG_NAME, MetricsFilter
from tests.support.scenarios import build_event, create_scenario


def filter_reports(tmp_path, events, subtask_index=0):
    """Return what is delivered in each of 8 seconds. records_in is the second in which it was measured."""
    job = create_scenario(tmp_path, events=events).jobs[0]
    context = JobContext(
        variables={"start_time_s": "0"}, parallelism={"counter": 4}, subtask_indexes={"counter": [subtask_index]}
    )
    reports = []
    with mock.patch("streamscale.api.context._context", context), mock.patch("time.time", return_value=0) as now:
        metrics_filter = MetricsFilter(job, RunClock(RunParameters(100, 1, str(tmp_path)), job.events))
        for second in range(8):
            now.return_value = second
            report = {name: OperatorMetrics(records_in=second, busy_s=second / 4) for name in ("counter", "store")}
            reports.append(metrics_filter.filter_report(report))
    return reports


@pytest.mark.parametrize(("subtask_index", "expected_seconds"), [(1, [2, 3, 4]), (2, [])])
def test_drop_metrics_silences_a_share_of_one_operator(tmp_path, subtask_index, expected_seconds):
    reports = filter_reports(tmp_path, [build_event(2, "drop_metrics", "counter", 0.5, duration_s=3)], subtask_index)
    assert [second for second, report in enumerate(reports) if "counter" not in report] == expected_seconds
    assert all("store" in report for report in reports)


def test_delay_metrics_delivers_old_measurements_with_their_age(tmp_path):
    reports = filter_reports(tmp_path, [build_event(2, "delay_metrics", "counter", 2, duration_s=4)])
    delivered = [(metrics := report.get("counter")) and (metrics.records_in, metrics.age_s) for report in reports]
    assert delivered == [(0, 0), (1, 0), None, None, (2, 2), (3, 2), (6, 0), (7, 0)]


def test_busy_log_includes_dropped_metrics(tmp_path):
    filter_reports(tmp_path, [build_event(0, "drop_metrics", "counter", 1)])
    entries = np.fromfile(tmp_path / BUSY_LOG_NAME, BUSY_LOG_ENTRY)
    assert list(sum_busy_time(entries, 1.5, 4.5).values()) == [1.5]
