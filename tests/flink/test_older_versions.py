"""`streamscale flink` against older Apache Flink versions with 10-minute checkpoints, and a real Prometheus."""

import json
import tomllib

import pytest

from tests.support.cluster import run_command
from tests.support.flink.autoscaler import run_autoscaler
from tests.support.flink.cluster import PIPELINE_CONFIG, FlinkCluster, Traffic
from tests.support.flink.installation import OLDER_FLINK_VERSIONS
from tests.support.flink.prometheus import run_prometheus
from tests.support.waiting import wait_until


@pytest.mark.timeout(600)
@pytest.mark.parametrize("version", OLDER_FLINK_VERSIONS)
def test_job_is_reported_and_rescaled(tmp_path, version):
    config = PIPELINE_CONFIG | {
        "taskmanager.numberOfTaskSlots": 16,
        "execution.checkpointing.interval": "10min",
        "jobmanager.adaptive-scheduler.scaling-interval.min": "0s",
    }
    with (
        run_prometheus(tmp_path / "prometheus") as (prometheus_url, reporter_config),
        FlinkCluster(tmp_path, 1, config | reporter_config, version=version) as cluster,
    ):
        traffic = Traffic(tmp_path / "traffic")
        job_id = cluster.submit_job("PipelineJob", "my orders", traffic.path, "work:hash:1:500:0")
        traffic.set_rate(500)
        arguments = ["--report", tmp_path / "report", "--prometheus", prometheus_url, "--history-s", 600, "--step-s", 5]
        result = run_command(
            "flink", cluster.url, "--duration-s", 20, "--interval-s", 1, "--directory", tmp_path, *arguments
        )
        assert result.returncode == 0, result
        assert json.loads((tmp_path / "report/report.json").read_text())["slot_count"] == 2
        (job,) = tomllib.loads(next((tmp_path / "report").glob("*.toml")).read_text())["jobs"]
        assert 100 < job["sources"][0]["peak_rate"] < 2500

        cluster.send_request("POST", f"/jobs/{job_id}/checkpoints", {})
        traffic.set_rate(3000)
        with run_autoscaler(cluster.url, tmp_path, "--time-scale", "720") as reader:
            wait_until(lambda: reader.get_rescales("my orders"), 240, "a rescale", interval_s=1)
        assert cluster.get_vertex(job_id, "work")["parallelism"] > 1
