"""ClusterMonitor with a stand-in for the controller's client."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from streamscale.autoscaler.settings import Bounds, JobSettings
from streamscale.cluster.api import ExternalJobControls
from streamscale.errors import ClusterUnavailableError
from streamscale.flink.access import FlinkAccess
from streamscale.flink.monitor import monitor_clusters
from streamscale.flink.options import FlinkOptions
from tests.flink.test_command import build_cluster, serve_cluster
from tests.support.waiting import wait_until_async


@pytest.fixture
def publish_job(tmp_path, monkeypatch):
    monkeypatch.setattr("streamscale.flink.snapshot.METRICS_FETCH_DELAY_S", 0)

    @contextlib.asynccontextmanager
    async def run_monitor(cluster, controller, **options):
        listener, options = Mock(), FlinkOptions(state_directory=tmp_path, interval_s=0.02, **options)
        async with serve_cluster(cluster) as url:
            monitor = monitor_clusters([url.rstrip("/")], FlinkAccess(), options, listener, controller, None)
            task = asyncio.create_task(monitor)
            try:
                yield listener
            finally:
                task.cancel()
                await asyncio.gather(task, return_exceptions=True)

    return run_monitor


async def test_job_is_not_rescaled_before_its_stored_settings_arrive(publish_job):
    cluster, controller = build_cluster(), Mock()
    stored_settings = JobSettings(paused=True, bounds={"work": Bounds(5, 6)})
    controller.report_external_job.return_value = ExternalJobControls(settings=stored_settings)
    controller.report_external_job.side_effect = ClusterUnavailableError("no controller answered")
    settings = JobSettings(bounds={"work": Bounds(2, 2)})
    async with publish_job(cluster, controller, apply=True, settings=settings) as listener:
        await wait_until_async(lambda: listener.handle_report.call_count >= 3)
        assert cluster.count_puts() == 0
        assert "controller" in listener.handle_report.call_args.args[0].messages[0]
        controller.report_external_job.side_effect = None
        await wait_until_async(lambda: cluster.restarts)
    assert cluster.restarts == [[1, 6]]


@pytest.mark.parametrize(("flink_state", "expected"), [("CANCELED", "cancelled"), ("FAILED", "failing")])
async def test_end_of_a_job_is_published(publish_job, flink_state, expected):
    cluster, controller = build_cluster(), Mock()
    send_report = controller.report_external_job
    send_report.return_value = ExternalJobControls(settings=JobSettings())
    async with publish_job(cluster, controller):
        await wait_until_async(lambda: send_report.called)
        cluster.state = flink_state
        await wait_until_async(lambda: send_report.call_args.args[0].detail.status.state == expected)
    assert send_report.call_args.args[0].detail.status.subtask_count == 0


async def test_ended_job_stays_paused(publish_job):
    cluster, controller = build_cluster(), Mock()
    send_report = controller.report_external_job
    send_report.return_value = ExternalJobControls(settings=JobSettings(paused=True))
    async with publish_job(cluster, controller):
        await wait_until_async(lambda: send_report.call_count >= 2)
        cluster.state = "CANCELED"
        await wait_until_async(lambda: send_report.call_args.args[0].detail.status.state == "cancelled")
    assert send_report.call_args.args[0].detail.status.autoscaling == "paused"
